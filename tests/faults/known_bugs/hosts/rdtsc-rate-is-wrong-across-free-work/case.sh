#!/bin/bash
# A program finds the rate of rdtsc across a computation, with a call amid the first two reads. It must find 2,500 MHz, or the run must fail.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 leaves the call out.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > node.c <<'END'
#include <stdio.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>
static long ns(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
int main(void) {
  const long began = ns();
  if (!CONTROL) getppid();
  long ticks = __rdtsc();
  for (volatile int i = 0; i < 50000; ++i) {}
  ticks = __rdtsc() - ticks;
  printf("%.0f\n", 1e3 * ticks / (ns() - began));
}
END
cc -O2 -DCONTROL="${CONTROL:-0}" -o node node.c || exit 2
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: 0, run: [./node]}]
END
timeout 60 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { grep "host.cpu: counted" ../log && exit 0; cat ../log; exit 2; }
echo "the program found $(cat ../out/hosts/h0/stdout) MHz; due: 2500"
[ "$(cat ../out/hosts/h0/stdout)" = 2500 ]
