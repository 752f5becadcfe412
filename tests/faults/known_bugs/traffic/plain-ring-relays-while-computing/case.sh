#!/bin/bash
# Losses make ranks of a ring lag. No rank may send within 100 us of computation after its last result, with a player that reads
# only {flows}. With CONTROL=1 it reads the exact list.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cp "$(dirname "$S")/guests/tcp" x || exit 2
cat > x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 6}}
programs: [{run: [env, -u, $([ "$CONTROL" = 1 ] && echo NOTHING || echo SLOWLIGHT_EXACT_FLOWS), ./tcp, "{index}", "{flows}"]}]
switch: {ecn: {min: 50kB}}
traffic: {start: 1ms, ring_all_reduce: {size: 6kB, iterations: 12, compute: 100us}}
faults: [{switch: tor0, loss: 3%}]
END
timeout 50 "$S" run x/e.yaml -o out --threads 1 > run.log 2>&1 || unfit "the run"
python3 - <<'END'
import csv, sys
flows = [(f["src"], f["dst"], int(f["fct_ns"])) for f in csv.DictReader(open("out/flows.csv"))]
each = len(flows) // 12
gap = min(done - max(got for _, dst, got in flows[first - each:first] if dst == src)
          for first in range(each, len(flows), each) for src, _, done in flows[first:first + each])
print(f"a rank's flow arrives {gap} ns after its last result (right: over 100000)")
sys.exit(gap < 100000)
END
