#!/bin/bash
# A thread works for 130 us at a time under ITIMER_PROF. Its signals must not cut its sleeps short. CONTROL=1 sets no timer.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > bursts.c <<'END'
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static volatile int samples;
static void sample(int number) { ++samples; }
int main(void) {
  int cut = 0;
  signal(SIGPROF, sample);
  if (!CONTROL) setitimer(ITIMER_PROF, &(struct itimerval){{0, 5000}, {0, 5000}}, 0);
  for (int i = 0; i < 500; ++i) {
    for (clock_t end = clock() + 130; clock() < end;);
    cut += usleep(2770) != 0;
  }
  printf("%d %d\n", cut, samples);
}
END
cc -O1 -DCONTROL="${CONTROL:-0}" -o bursts bursts.c || exit 2
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
stop: 10s
host: {cpu: counted}
programs: [{hosts: 0, run: [./bursts]}]
END
timeout 100 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
read -r cut samples < ../out/hosts/h0/stdout || exit 2
echo "$cut of $samples samples came during a sleep"
[ $((4 * cut)) -le "$samples" ]
