#!/bin/bash
# Usage: bash longjmp-unseen.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
SL=$(realpath "$1") && WORK=$(mktemp -d) || exit 2
trap 'rm -rf "$WORK"' EXIT
mkdir "$WORK/e" && cd "$WORK/e" || exit 2
cat > jump.c <<'END'
#include <setjmp.h>
#include <signal.h>
#include <unistd.h>
static jmp_buf back;
static void end(int signal) { longjmp(back, 1); }
static void serve(void) {
  char unwritten[16384];
  for (;;) sleep(1);
}
int main(void) {
  signal(SIGTERM, end);
  if (setjmp(back)) serve();
  for (;;) pause();
}
END
cc -O0 jump.c -o jump || exit 2
cat > e.yaml <<'END'
stop: 10ms
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: 0, run: [./jump]}]
END
timeout -k 5 200 "$SL" run e.yaml -o ../out --state ../state > ../log 2>&1 && exit 0
grep 'aborted.*did not finish its handler' ../log && exit 1
exit 2
