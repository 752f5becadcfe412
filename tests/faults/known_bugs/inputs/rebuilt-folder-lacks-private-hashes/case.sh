#!/bin/bash
# A project has a hard-link backup, and its run's folder is lost and rebuilt. A file of mode 600 is read late. Under CONTROL=1 its mode is 644.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh"
mkdir x || exit 2
echo right > x/data; [ "$CONTROL" = 1 ] || chmod 600 x/data
echo 'sleep 3; cat data' > x/job.sh
cat > x/e.yaml <<'END'
stop: 10s
dilation: 1
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 2}}
programs: [{hosts: 0, run: [bash, job.sh]}]
END
worker 1; worker 2
start head "$S" run x/e.yaml -o out --listen "$HEAD" --workers 2 --epoch 100ms
await has_commits out 4 || unfit "no commits"
signal KILL head
[ -s out/hosts/h0/stdout ] && unfit "the file was read too soon"
rm -r out && cp -al x backup || exit 2
timeout 60 "$S" resume out --listen "$HEAD" --workers 2 > again.log 2>&1
grep 'has changed since' again.log && exit 1
grep right out/hosts/h0/stdout || unfit "it did not finish"
