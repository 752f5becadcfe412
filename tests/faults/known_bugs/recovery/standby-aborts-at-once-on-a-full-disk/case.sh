#!/bin/bash
# The standby's disk fills just before the coordinator is killed, and room is made once the standby has named the lack. It must finish
# the run. With CONTROL=1 the disk does not fill.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x disk && mount -t tmpfs -o size=40M none disk || exit 2
trap 'umount -l "$D/disk"; finish' EXIT
cat >x/e.yaml <<END
stop: 3s
dilation: 1
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 1}}
programs: [{run: [sleep, "3"]}]
END
start head "$S" run x/e.yaml -o out --listen $HEAD --workers 2 --epoch 200ms
start standby "$S" standby --join $HEAD --listen $OTHER -o disk/copy
worker 1; worker 2
await said head 'is following' && await has_commits out $(($(commits out) + 2)) && kill -STOP "${PID[head]}" || unfit "no standby"
[ "$CONTROL" = 1 ] || cat /dev/zero >disk/filler 2>/dev/null
signal KILL head
[ "$CONTROL" = 1 ] || { await said standby 'No space left' && rm disk/filler; } || unfit "the disk does not fill"
reap standby
echo "the standby exits with $STATUS: $(grep aborted: standby.log)"
[ "$STATUS" = 0 ]
