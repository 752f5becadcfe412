// Times MPI's all-reduce by size, and checks every sum.
#include <mpi.h>
#include <stdio.h>

enum { kCountMax = 1 << 20, kRounds = 3 };
static int in[kCountMax], out[kCountMax];

int main(void) {
  int rank = 0, ranks = 0, wrong = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  for (int i = 0; i < kCountMax; ++i) in[i] = i + rank;
  if (rank == 0) printf("ranks,bytes,us\n");
  for (int count = 1; count <= kCountMax; count *= 32) {
    MPI_Allreduce(in, out, count, MPI_INT, MPI_SUM, MPI_COMM_WORLD);  // makes the connections
    MPI_Barrier(MPI_COMM_WORLD);
    const double start = MPI_Wtime();
    for (int round = 0; round < kRounds; ++round)
      MPI_Allreduce(in, out, count, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%d,%zu,%.1f\n", ranks, count * sizeof(int), (MPI_Wtime() - start) / kRounds * 1e6);
    for (int i = 0; i < count; ++i) wrong += out[i] != i * ranks + ranks * (ranks - 1) / 2;
  }
  MPI_Finalize();
  return wrong != 0;
}
