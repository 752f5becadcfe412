#!/bin/bash
# Usage: bash spin-that-counts.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
SL=$(realpath "$1") && WORK=$(mktemp -d) || exit 2
trap 'rm -rf "$WORK"' EXIT
mkdir "$WORK/e" && cd "$WORK/e" || exit 2
cat > spin.c <<'END'
#include <pthread.h>
static volatile long flag, spins;
static void* set(void* unused) { flag = 1; return unused; }
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, set, 0);
  while (!flag) ++spins;
}
END
cc -O1 -pthread spin.c -o spin && ./spin || exit 2
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {watchdog: 1s}
programs: [{hosts: 0, run: [./spin]}]
END
timeout -k 5 200 "$SL" run e.yaml -o ../out --state ../state > ../log 2>&1 && exit 0
grep 'aborted.*host.watchdog' ../log && exit 1
exit 2
