#!/bin/bash
# A program prints one byte of its memory, which a fault changes from A to B. Those epochs are lost from the folder, and run again on
# another worker, with no fault. Then the folder is lost, and so are that worker's parts of the rerun. The folder that is rebuilt from both
# workers must not have an A after a B. With CONTROL=1 the worker keeps those parts.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cc -o x/p -x c - <<'END' || exit 2
#include <unistd.h>
char line[] = "the byte is A\n";
int main(void) { while (write(1, line + 12, 2) == 2) usleep(50000); }
END
cat >x/e.yaml <<END
stop: 4s
dilation: 1
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 1}}
programs: [{hosts: 0, run: [./p]}]
END
cat >flip.py <<'END'
import glob, sys
def family(pid):
    children = [child for path in glob.glob(f"/proc/{pid}/task/*/children") for child in open(path).read().split()]
    return [pid] + [member for child in children for member in family(child)]
for pid in family(sys.argv[1]):
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for span, mode, *_ in map(str.split, open(f"/proc/{pid}/maps")):
            start, end = (int(edge, 16) for edge in span.split("-"))
            if mode == "rw-p" and end - start < 1 << 20 and memory.seek(start):
                if (at := memory.read(end - start).find(b"the byte is A")) >= 0:
                    memory.seek(start + at)
                    memory.write(b"the byte is B")
END
lead() { start head "$S" "$@" --listen $HEAD --epoch 200ms --checkpoint-every 200ms --join-timeout 2s; }
lead run x/e.yaml -o out --workers 1; worker 1
await grep -q A out/hosts/h0/stdout && python3 flip.py "${PID[w1]}" && await grep -q B out/hosts/h0/stdout || unfit "no fault"
signal INT head && reap w1 || unfit "no stop"
first=$(commits out); rm out/committed/*.segments || unfit "no segments"
lead resume out --workers 1; worker 2
await has_commits out $((first + 4)) && signal INT head && reap w2 || unfit "no rerun"
rm -r out
[ "$CONTROL" = 1 ] || for epoch in $(seq -f %06g 0 $((first - 1))); do rm state2/run-*/segments/"$epoch"-* || unfit "no part"; done
lead resume out --workers 2; worker 1; worker 2
reap head || unfit "the run goes on"
text=$(cat out/hosts/h0/stdout 2>/dev/null | tr -d '\n')
echo "the resume exits with $STATUS, and the program printed: $text"
[[ $text != *BA* ]]
