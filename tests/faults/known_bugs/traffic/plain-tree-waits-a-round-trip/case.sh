#!/bin/bash
# A tree's all-reduce follows 1 us of computation five times. It must take as long with a player that reads only {flows} as with one that
# reads the exact list. With CONTROL=1 there is no computation.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cp "$(dirname "$S")/guests/transport" x || exit 2
for hidden in NOTHING SLOWLIGHT_EXACT_FLOWS; do
  cat > x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}, latency: 10us}
programs: [{run: [env, -u, $hidden, ./transport, "{index}", "{flows}"]}]
traffic: {start: 1ms, tree_all_reduce: {size: 128B, iterations: 6, compute: $([ "$CONTROL" = 1 ] && echo 0s || echo 1us)}}
END
  timeout 50 "$S" run x/e.yaml -o $hidden --threads 1 > run.log 2>&1 || unfit "the run"
done
python3 - <<'END'
import json, sys
exact, plain = (json.load(open(f"{run}/summary.json"))["jobs"][0]["completion_ns"] for run in ("NOTHING", "SLOWLIGHT_EXACT_FLOWS"))
print(f"the job takes {plain} ns (right: {exact})")
sys.exit(plain > 1.02 * exact)
END
