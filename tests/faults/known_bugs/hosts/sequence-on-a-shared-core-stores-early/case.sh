#!/bin/bash
# A thread stores at the end of a restartable sequence of 54 us, on a core that it shares. A thread on another core must not see that sooner.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 leaves the sharer out.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > node.c <<'END'
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <sys/rseq.h>
#include <time.h>
#include <unistd.h>
static volatile long flag, began;
static long ns(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
static void pin(long core) { sched_setaffinity(0, sizeof core, (cpu_set_t*)&(long){1L << core}); }
static void* share(void* unused) { for (pin(1);;) ns(); }
static void* work(void* unused) {
  pin(1), usleep(100), began = ns();
  asm volatile(".pushsection .data; .balign 32; 3: .long 0, 0; .quad 1f, 2f - 1f, 4f; .popsection;"
               "0: lea 3b(%%rip), %%rax; mov %%rax, 8(%1);"
               "1: mov $200000, %%ecx; 5: dec %%ecx; jnz 5b; movq $1, %0;"
               "2: jmp 6f; .long 0x53053053; 4: jmp 0b; 6:"
               : "=m"(flag) : "r"((char*)__builtin_thread_pointer() + __rseq_offset) : "rax", "rcx", "memory");
  return 0;
}
int main(void) {
  pthread_t thread;
  pin(0), pthread_create(&thread, 0, work, 0);
  if (!CONTROL) pthread_create(&thread, 0, share, 0);
  while (!flag) {}
  printf("%ld\n", ns() - began);
}
END
cc -O2 -pthread -DCONTROL="${CONTROL:-0}" -o node node.c || exit 2
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {cpu: counted, cores: 2}
programs: [{hosts: 0, run: [./node]}]
END
timeout 60 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
echo "the store was seen after $(cat ../out/hosts/h0/stdout) ns; due: 54,000 or more"
[ "$(cat ../out/hosts/h0/stdout)" -ge 54000 ]
