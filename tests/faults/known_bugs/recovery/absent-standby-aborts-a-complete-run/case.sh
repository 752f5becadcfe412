#!/bin/bash
# A standby is paused until its coordinator has completed the run and gone. It must exit with 0, and have the results.
# With CONTROL=1 it wakes once the coordinator has gone on alone.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cat >x/e.yaml <<END
stop: 4s
dilation: 1
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 1}}
programs: [{run: [sleep, "4"]}]
END
start head "$S" run x/e.yaml -o out --listen $HEAD --workers 2 --epoch 200ms --failure-timeout 2s
start standby "$S" standby --join $HEAD --listen $OTHER -o copy --join-timeout 2s
worker 1; worker 2
await said head 'is following' && await has_commits out $(($(commits out) + 2)) && kill -STOP "${PID[standby]}" || unfit "no standby"
await has_commits out $(($(commits out) + 3)) || unfit "the coordinator does not go on"
[ "$CONTROL" = 1 ] && kill -CONT "${PID[standby]}"
reap head && [ "$STATUS" = 0 ] || unfit "the coordinator fails"
signal CONT standby || reap standby
echo "the standby exits with $STATUS, and its folder says $(field copy status): $(field copy reason)"
[ "$STATUS" = 0 ]
