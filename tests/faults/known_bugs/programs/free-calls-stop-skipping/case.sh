#!/bin/bash
# A loop on the clock, with a call_cost of 0. With CONTROL=1 that is 1 ns.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../../lib.sh" || exit 2
mkdir p; cc -O1 -x c -o p/spin - <<'END' || exit 2
#include <time.h>
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
int main(void) { for (long end = now() + 50000000; now() < end;) {} }
END
cat > p/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {call_cost: $([ "$CONTROL" = 1 ] && echo 1ns || echo 0)}
programs: [{hosts: 0, run: [./spin]}]
END
timeout 28 "$S" run p/e.yaml -o out > run.log 2>&1 || unfit "the run"
! grep 'Polling makes this run slow' out/summary.json
