#!/bin/bash
# A server rewrites a part of its table between forks. After its worker is killed, the restored family must take no more memory than before.
# With CONTROL=1 it rewrites nothing.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$0")/../../lib.sh"
mkdir x
cat > x/server.c <<'END'
#include <stdlib.h>
#include <unistd.h>
enum { kPages = 16384 };
unsigned long (*table)[512];
int main(int argc, char** argv) {
  unsigned long version = 0;
  table = aligned_alloc(4096, kPages * 4096L);
  for (int page = 0; page < kPages; ++page) table[page][0] = ++version;
  for (int child = 0; child < atoi(argv[1]); ++child) {
    if (fork() == 0) for (;;) pause();
    for (int i = 0; i < atoi(argv[2]); ++i) table[rand() % kPages][0] = ++version;
  }
  for (;;) usleep(10000);
}
END
cc -O1 -o x/server x/server.c || exit 2
cat > x/e.yaml <<END
stop: 200s
dilation: 1
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: 0, run: [./server, "64", "$([ "$CONTROL" = 1 ] && echo 0 || echo 100)"]}]
END
start run "$S" run x/e.yaml -o out --threads 1 --epoch 200ms --checkpoint-every 1s
children() { cat /proc/"$1"/task/*/children 2>/dev/null; }
below() { for child in $(children "$1"); do echo "$child"; below "$child"; done; }
guests_mb() { for pid in $(below $(children "${PID[run]}")); do cat /proc/"$pid"/smaps_rollup; done | awk '/^Pss_Anon:/ {kb += $2} END {print int(kb / 1024)}'; }
has_checkpoints() { [ "$(ls out/.state/run-*/checkpoints | wc -l)" -ge 2 ]; }
PATIENCE=90 await has_checkpoints || unfit "no checkpoint"
before=$(guests_mb) from=$(field out virtual_ns)
kill -9 $(children "${PID[run]}")
has_gone_on() { [ "$(field out recoveries)" = 1 ] && [ "$(field out virtual_ns)" -gt $((from + 500000000)) ]; }
PATIENCE=90 await has_gone_on && said run "restoring the checkpoint" || unfit "no restore"
after=$(guests_mb)
signal TERM run
echo "the guests took $before MiB before the recovery, and $after MiB after it"
[ "$before" -ge 64 ] && [ "$after" -ge 64 ] || unfit "could not measure"
[ "$after" -le $((before * 102 / 100 + 100)) ]
