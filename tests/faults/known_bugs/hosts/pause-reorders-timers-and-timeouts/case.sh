#!/bin/bash
# In a pause a timer's signal comes due 1 ms before ppoll's timeout. In another, a timer comes due 3 ms before one at the pause's very end. Each earlier one must come first.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 leaves out the pauses.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > node.c <<'EOF'
#define _GNU_SOURCE
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
static volatile int handled;
static void handle(int number) { handled++; }
static void signal_at(long ms) {
  timer_t timer;
  timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_value.sival_int = ms, .sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_SIGNAL}, &timer);
  timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{0}, {1000, ms * 1000000}}, 0);
}
int main(void) {
  sigset_t none, ours;
  sigemptyset(&none), sigemptyset(&ours), sigaddset(&ours, SIGRTMIN);
  signal(SIGRTMIN, handle), sigprocmask(SIG_BLOCK, &ours, 0);
  signal_at(2);
  const int result = ppoll(0, 0, &(struct timespec){0, 3000000}, &none);
  siginfo_t first;
  while (sigtimedwait(&ours, &first, &(struct timespec){0}) > 0) {}
  signal_at(12), signal_at(15);
  sigwaitinfo(&ours, &first);
  printf("%d %d %d\n", result, handled, first.si_value.sival_int);
}
EOF
cc -O2 -o node node.c || exit 2
cat > e.yaml <<EOF
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: 0, run: [./node]}]
EOF
[ "$CONTROL" = 1 ] || echo 'faults: [{host: 0, pause: true, at: 1ms, until: 5ms}, {host: 0, pause: true, at: 11ms, until: 15ms}]' >> e.yaml
timeout 100 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
read -r result handled first < ../out/hosts/h0/stdout || exit 2
echo "ppoll gave $result with $handled handled, and the timer of $first ms came first; due: -1, 1 and 12"
[ "$result $handled $first" = "-1 1 12" ]
