#!/bin/bash
# A backup held a short run with seed 5, and then got one of over 1,000 epochs with seed 6. It is put back with a damaged committed/run. The worker has both runs. `resume` must go on with seed 6.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 uses a fresh backup.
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
flip() { python3 -c 'import sys; f = open(sys.argv[1], "r+b"); at = len(f.read()) // 2; f.seek(at); b = f.read(1)[0]; f.seek(at); f.write(bytes([b ^ 1]))' "$1" || exit 2; }
stopped_run() {  # EPOCHS ARGUMENT...
  "$S" run x/e.yaml -o out --local 1 --threads 1 --state state --epoch 1ms "${@:2}" > run.log 2>&1 & run=$!
  await reached out "$1" && kill -TERM $run || unfit "the run did not get far enough"
  wait $run
}
resume_once() {
  "$S" resume out --local 1 --threads 1 --state state --join-timeout 2s > resume.log 2>&1 & run=$!
  goes_on() { grep -q 'new progress' resume.log || ! kill -0 $run; }
  await goes_on || unfit "resume neither goes on nor ends"
  kill -TERM $run 2>/dev/null; wait $run; cut -c1-220 resume.log
}
mkdir backup
stopped_run 20 --set seed=5; [ "$CONTROL" = 1 ] || cp -a out/. backup/; rm -r out
stopped_run 1010 --set seed=6; cp -a out/. backup/; rm -r out
cp -a backup out; "$S" verify out > verify.log 2>&1 || unfit "the backup does not verify"
had=$(epochs out); flip out/committed/run
resume_once
"$S" verify out > verify.log 2>&1; sound=$?
grep BROKEN verify.log
echo "the folder had $had epochs of seed 6; resume $(grep -o -m 1 'took [0-9]* epochs' resume.log), and verify now exits with $sound"
[ $sound = 0 ] && [ "$(epochs out)" -gt "$had" ]
