#!/bin/bash
# A run of 3,000 epochs fits a disk that allows 2,400 files. Its output folder is lost, and `resume` must rebuild it on the same disk.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 lifts the limit for the rebuild.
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
mount -t tmpfs -o size=2G,nr_inodes=2400 none disk || exit 2
"$S" run x/e.yaml -o disk/out --local 1 --threads 1 --state state --epoch 1ms > run.log 2>&1 & run=$!
await reached disk/out 3000 && kill -TERM $run || unfit "the run did not get far enough"
wait $run
had=$(epochs disk/out); rm -r disk/out
[ "$CONTROL" != 1 ] || mount -o remount,nr_inodes=100000 disk || exit 2
"$S" resume disk/out --local 1 --threads 1 --state state --join-timeout 2s > resume.log 2>&1 & run=$!
await reached disk/out $((had + 1)) || unfit "resume neither goes on nor ends"
kill -TERM $run 2>/dev/null; wait $run
echo "resume exited with $?: $(tail -n 1 resume.log | cut -c1-200)"
echo "the folder had $had epochs, and now shows $(epochs disk/out); committed/ has $(ls disk/out/committed | wc -l) files"
[ "$(epochs disk/out)" -gt "$had" ]
