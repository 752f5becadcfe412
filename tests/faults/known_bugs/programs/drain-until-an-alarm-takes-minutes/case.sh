#!/bin/bash
# Python counts polls after the final SIGTERM, until an alarm 2 s later. With CONTROL=1 it compares the clock instead.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../../lib.sh" || exit 2
cat > job.py <<END
import signal, time
done = []
signal.signal(signal.SIGTERM, lambda *_: 0)
signal.signal(signal.SIGALRM, lambda *_: done.append(1))
signal.pause()
signal.alarm(2)
end, polls = time.monotonic() + $([ "$CONTROL" = 1 ] && echo 2 || echo 1000), 0
while not done and time.monotonic() < end:
    polls += 1
print("results")
END
cat > e.yaml <<END
stop: 100ms
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: 0, run: [/usr/bin/python3, job.py]}]
END
timeout 27 "$S" run e.yaml -o out --threads 1 && grep -q results out/hosts/h0/stdout || exit 1
