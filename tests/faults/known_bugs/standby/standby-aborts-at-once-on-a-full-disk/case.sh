#!/bin/bash
# The standby's disk has room for the commits but, until 3 s after the run's end, not for the results. It must wait for room, as a
# coordinator does. With CONTROL=1 that disk is the coordinator's.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../../lib.sh"
trap 'umount -l "$D/disk"; finish' EXIT
mkdir x disk && mount -t tmpfs -o size=200M none disk && fallocate -l 170M disk/filler || exit 2
cat >x/e.yaml <<END
stop: 3s
dilation: 1
topology: {fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 1}}
programs: [{run: [sh, -c, "sleep 2; yes a line of the log | head -c 10000000"]}]
END
out=out copy=disk/copy; [ "$CONTROL" = 1 ] && out=disk/out copy=copy
start run "$S" run x/e.yaml -o $out --listen $HEAD --workers 2 --epoch 200ms
start standby "$S" standby --join $HEAD --listen $OTHER -o $copy
worker 1; worker 2
await said run "is following" && await grep -q "No space left" run.log standby.log || unfit "the disk does not fill"
sleep 3; rm disk/filler
reap run && [ $STATUS = 0 ] || unfit "the coordinator fails"
reap standby
echo "the standby exited with $STATUS, and its folder says $(field $copy status) at $(field $copy virtual_ns) of $(field $out virtual_ns) ns"
[ "$STATUS" = 0 ] && "$S" verify $copy >/dev/null
