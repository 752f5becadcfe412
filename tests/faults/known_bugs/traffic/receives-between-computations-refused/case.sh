#!/bin/bash
# One rank receives 20,000 small messages in turn, and computes for 1 ns after each. With CONTROL=1 it computes for no time.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && python3 - "$([ "$CONTROL" = 1 ] && echo 0 || echo 1)" > x/t.goal <<'END'
import sys
print("num_ranks 2\nrank 0 {\nc0: calc 0")
for i in range(1, 20001):
    print(f"r{i}: recv 8b from 1 tag 0\nr{i} requires c{i - 1}\nc{i}: calc {sys.argv[1]}\nc{i} requires r{i}")
print("}\nrank 1 {\ns0: calc 0")
for i in range(1, 20001):
    print(f"s{i}: send 8b to 0 tag 0\ns{i} requires s{i - 1}")
print("}")
END
cat > x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {file: t.goal}
END
timeout 100 "$S" run x/e.yaml -o out --threads 1 > run.log 2>&1 && exit 0
grep 'more often than the limit' run.log || unfit "the run"
exit 1
