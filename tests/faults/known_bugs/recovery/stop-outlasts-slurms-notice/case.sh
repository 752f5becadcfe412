#!/bin/bash
# A run with a job of 97 million flows is stopped while it waits for a worker. CONTROL=1 gives it a million.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cat >x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 8, hosts_per_rack: 16}}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {ring_all_reduce: {size: 128kB, iterations: $([ "$CONTROL" = 1 ] && echo 30 || echo 3000)}}
END
start head "$S" run x/e.yaml -o out --listen $HEAD --workers 1
has_begun() { [ -e out/summary.json ] || gone head; }
PATIENCE=400 await has_begun && alive head || unfit "no run"
PATIENCE=30 signal TERM head
echo "up to 30 s after SIGTERM, the summary says $(field out status)"
[ "$(field out status)" = aborted ]
