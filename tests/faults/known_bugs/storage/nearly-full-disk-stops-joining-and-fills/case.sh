#!/bin/bash
# The output disk has 12 MB free of 112, and the epochs are small. Joined, 1,800 of them never take 10 MB, so the run must get that far.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 has the same 12 MB free on an empty disk.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare -m bash "$0" "$@"
S=$(realpath "$1") && D=$(mktemp -d) && mount -t tmpfs none "$D" || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; cd /; umount -l "$D"; rmdir "$D"' EXIT
mkdir "$D/x" "$D/disk" && cd "$D" || exit 2
unfit() { tail -n 5 ./*.log; echo "set-up failed: $*"; exit 2; }
await() { local end=$((SECONDS + 120)); until "$@" 2>/dev/null; do [ $SECONDS -lt $end ] || return 1; sleep 0.05; done; }
cat > x/tick.c <<'END'
#include <stdio.h>
#include <unistd.h>
int main(void) { for (int i = 0;; ++i) usleep(1000), printf("%d\n", i), fflush(stdout); }
END
cc -O2 -o x/tick x/tick.c || exit 2
cat > x/e.yaml <<'END'
stop: 1h
dilation: 1
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 1}}
programs: [{run: [./tick]}]
END
epochs() { echo $(($(cat "$1/epochs.csv" 2>/dev/null | wc -l) - 1)); }
reached() { [ "$(epochs "$1")" -ge "$2" ] || ! kill -0 $run; }
if [ "$CONTROL" = 1 ]; then mount -t tmpfs -o size=12M none disk; else mount -t tmpfs -o size=112M none disk && fallocate -l 100M disk/filler; fi || exit 2
"$S" run x/e.yaml -o disk/out --local 1 --threads 1 --state state --epoch 1ms --join-timeout 1s > run.log 2>&1 & run=$!
await reached disk/out 1800 || unfit "the run neither goes on nor ends"
kill -TERM $run 2>/dev/null; wait $run
grep -m 2 'No space' run.log | cut -c1-200
echo "the run got to epoch $(epochs disk/out), and 1800 is due; committed/ has $(ls disk/out/committed | wc -l) files, $(ls disk/out/committed | grep -c joined) of them joined, which take $(du -sk disk/out/committed | cut -f1) kB"
[ "$(epochs disk/out)" -ge 1800 ]
