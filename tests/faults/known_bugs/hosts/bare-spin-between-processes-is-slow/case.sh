#!/bin/bash
# On counted cores, three processes wait 300 us at a test-and-set lock in a shared mapping. That must cost about as much real time as the same spin with a pause in it.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 has the pause in both.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > node.c <<'EOF'
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  int* lock = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  *lock = 1;
  for (int i = 0; i < 3; i++) {
    if (fork()) continue;
    while (__atomic_exchange_n(lock, 1, __ATOMIC_ACQUIRE)) { PAUSE; }
    __atomic_store_n(lock, 0, __ATOMIC_RELEASE);
    _exit(0);
  }
  usleep(300);
  __atomic_store_n(lock, 0, __ATOMIC_RELEASE);
  while (wait(0) > 0) {}
}
EOF
cat > e.yaml <<EOF
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {cpu: counted, cores: 4}
programs: [{hosts: 0, run: [./node]}]
EOF
# Milliseconds of wall time. Both runs meet the same machine, and the margin is wide.
cost() {
  cc -O2 -DPAUSE="$1" -o node node.c && rm -rf ../out || return 1
  local began=$(date +%s%N)
  timeout 300 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log >&2; return 1; }
  echo $((($(date +%s%N) - began) / 1000000))
}
pause='__builtin_ia32_pause()'
polite=$(cost "$pause") && bare=$(cost "$([ "$CONTROL" = 1 ] && echo "$pause")") || exit 2
echo "the bare spin took $bare ms, and the one with a pause $polite; due: under five times that"
[ "$bare" -lt $((5 * polite)) ]
