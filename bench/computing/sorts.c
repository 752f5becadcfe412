// Two threads sort side by side, and share nothing but the allocator. Prints the microseconds that it took.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { kNumbers = 200, kSorts = 2000 };

static int compare(const void* first, const void* second) { return *(const int*)first - *(const int*)second; }

static void* sort(void* seed) {
  unsigned state = (unsigned)(long)seed;
  int numbers[kNumbers];
  for (int round = 0; round < kSorts; ++round) {
    for (int i = 0; i < kNumbers; ++i) numbers[i] = rand_r(&state);
    qsort(numbers, kNumbers, sizeof *numbers, compare);
  }
  return NULL;
}

int main(void) {
  pthread_t other;
  struct timespec start, end;
  clock_gettime(CLOCK_MONOTONIC, &start);
  if (pthread_create(&other, NULL, sort, (void*)1) != 0) return 1;
  sort((void*)2);
  pthread_join(other, NULL);
  clock_gettime(CLOCK_MONOTONIC, &end);
  printf("%ld\n", (end.tv_sec - start.tv_sec) * 1000000 + (end.tv_nsec - start.tv_nsec) / 1000);
}
