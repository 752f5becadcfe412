#!/bin/bash
# Two threads take no lock. One counts and reads a gauge, which the other writes. Its 74 instructions or so must take 10 ns. Under CONTROL=1 it reads another word.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh"
mkdir x || exit 2
cat > x/prog.c <<'END'
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <time.h>
static long ns(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
#define LOOP(i) { long n = (i) / 3, x = 1; __asm__ volatile("1: xor %0, %1; dec %0; jnz 1b" : "+r"(n), "+r"(x) : : "memory"); }
atomic_long own[2][16];
volatile long gauge[32], done;
void* writer(void* p) { while (!done) { own[0][0]++; gauge[0]++; LOOP(300) } return 0; }
int main() {
  pthread_t t; pthread_create(&t, 0, writer, 0);
  long start = ns();
  for (int i = 0; i < 20000; ++i) { own[1][0]++; gauge[16 * CONTROL]; LOOP(60) }
  printf("%ld\n", (ns() - start) / 20000);
  done = 1; pthread_join(t, 0);
}
END
cc -O2 -DCONTROL="${CONTROL:-0}" -o x/prog x/prog.c -pthread || exit 2
printf 'topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}\nhost: {cpu: counted, cores: 4}\nprograms: [{hosts: 0, run: [./prog]}]\n' > x/e.yaml
timeout 100 "$S" run x/e.yaml -o out --threads 1 > run.log 2>&1 || unfit "the run failed"
read -r each < out/hosts/h0/stdout; echo "a round took $each ns"
[ "$each" -le 15 ]
