// A pipeline of four threads, joined by rings of one producer and one consumer. Each stage adds up a message
// of 256 bytes as it copies it. Prints the sum, and the microseconds that it took.
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <time.h>

enum { kStages = 4, kSlots = 64, kWords = 32, kMessages = 20000 };

static struct {
  _Alignas(64) atomic_long head;
  _Alignas(64) atomic_long tail;
  _Alignas(64) long slots[kSlots][kWords];
} rings[kStages + 1];

static void* pass_on(void* number) {
  const long stage = (long)number;
  long sum = 1;
  for (long i = 0; i < kMessages; ++i) {
    while (stage != 0 && rings[stage].tail == i) {
    }
    while (stage != kStages - 1 && i - rings[stage + 1].head == kSlots) {
    }
    for (int word = 0; word < kWords; ++word)
      rings[stage + 1].slots[i % kSlots][word] = sum += rings[stage].slots[i % kSlots][word] ^ i;
    atomic_store_explicit(&rings[stage].head, i + 1, memory_order_release);
    atomic_store_explicit(&rings[stage + 1].tail, i + 1, memory_order_release);
  }
  return (void*)sum;
}

int main(void) {
  pthread_t threads[kStages];
  struct timespec start, end;
  void* sum = NULL;
  clock_gettime(CLOCK_MONOTONIC, &start);
  for (long i = 0; i < kStages; ++i) {
    if (pthread_create(threads + i, NULL, pass_on, (void*)i) != 0) return 1;
  }
  for (long i = 0; i < kStages; ++i) pthread_join(threads[i], &sum);
  clock_gettime(CLOCK_MONOTONIC, &end);
  printf("%ld %ld\n", (long)sum,
         (end.tv_sec - start.tv_sec) * 1000000 + (end.tv_nsec - start.tv_nsec) / 1000);
}
