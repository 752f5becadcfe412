#!/bin/bash
# A stored file in the standby's folder is damaged, the original is edited, and a program crashes. The standby must end with the
# results up to the crash, as it does without damage. With CONTROL=1 the program does not crash.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../../lib.sh"
last='kill -SEGV $$'; [ "$CONTROL" = 1 ] && last=true
mkdir x && cat >x/e.yaml <<END
stop: 4s
dilation: 1
topology: {fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 1}}
programs: [{run: [sh, -c, "cksum data; sleep 3; $last"]}]
END
head -c 123457 /dev/urandom >x/data
start run "$S" run x/e.yaml -o out --listen $HEAD --workers 2 --epoch 200ms
start standby "$S" standby --join $HEAD --listen 127.0.0.1:$((PORT + 1)) -o copy
worker 1; worker 2
await said run "is following" && await has_commits copy 5 && rm "$(find copy/committed/files -size 123457c)" || unfit "nothing to damage"
echo edited >x/data
reap run && reap w1 && reap w2 && reap standby || unfit "no end"
"$S" verify copy >verify.log 2>&1 && exit 0
worker 1; worker 2
timeout 20 "$S" resume copy --listen $HEAD --workers 2 --join-timeout 2s >resume.log 2>&1
echo "the standby said: $(tail -n 1 standby.log). verify: $(tail -n 1 verify.log) resume: $(tail -n 1 resume.log)"
"$S" verify copy >/dev/null 2>&1 || exit 1
