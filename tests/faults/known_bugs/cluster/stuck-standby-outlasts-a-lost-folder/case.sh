#!/bin/bash
# The head, its worker and its folder are lost, and `resume --standby` names the standby's folder again.
# CONTROL=1 keeps the head's folder.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
unset SLOWLIGHT_TOKEN
mkdir x && cat >x/e.yaml <<'END'
stop: 9000s
dilation: 1
topology: {fat_tree: {pods: 1, racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: all, run: [sleep, "9000"]}]
END
echo 'while [ $# -gt 2 ]; do shift; done; exec 3<&0; setsid sh -c "$2" <&3 & wait $!' >ssh
echo here >machines
options=(--machines machines --ssh "sh $D/ssh" --state "$D/state" --threads 1 --epoch 100ms --listen 127.0.0.1:0
  --join-timeout 90s --standby "spare:$D/copy")
start head "$S" run x/e.yaml -o out "${options[@]}"
await said head "is following" && await has_commits out 5 || unfit start
voter=$("$S" status out --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["partitions"][0]["pid"])')
kill -STOP "${PID[head]}" && kill -9 "$voter" && signal KILL head || unfit kill
[ "$CONTROL" = 1 ] || rm -rf out
start again "$S" resume out "${options[@]}"
settled() { said again "is following" || said again "going on without it"; }
await said again "new progress" || unfit resume
await settled; said again "is following"; shows=$?
grep standby again.log | tail -n 3; signal TERM again
exit $shows
