// Each rank prints its number, that of its host's first from a shared window, and the next one's by MPI_Get.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { kWords = 65536 };

static int own[kWords], got[kWords];

int main(void) {
  int rank = 0;
  int ranks = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);

  MPI_Comm host = NULL;
  MPI_Win table = NULL;
  int* entry = NULL;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &host);
  MPI_Win_allocate_shared(sizeof(int), sizeof(int), MPI_INFO_NULL, host, (void*)&entry, &table);
  *entry = rank;
  MPI_Win_fence(0, table);
  MPI_Win_shared_query(table, 0, &(MPI_Aint){0}, &(int){0}, (void*)&entry);

  MPI_Win window = NULL;
  own[kWords - 1] = rank;
  MPI_Win_create(own, sizeof own, sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  ualarm(20000, 0);  // ends a rank that would try for ever
  MPI_Get(got, kWords, MPI_INT, (rank + 1) % ranks, 0, kWords, MPI_INT, window);
  MPI_Win_fence(0, window);
  ualarm(0, 0);
  printf("%d %d %d\n", rank, *entry, got[kWords - 1]);
  MPI_Win_free(&window);
  MPI_Win_free(&table);
  return MPI_Finalize();
}
