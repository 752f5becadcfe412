#!/bin/bash
# The acknowledgement of the first stage's last forward flow is lost, and four backward passes of 100 us must follow it, with a player that
# reads only {flows}. With CONTROL=1 it reads the exact list.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cp "$(dirname "$S")/guests/tcp" x || exit 2
cat > x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}}
programs: [{run: [env, -u, $([ "$CONTROL" = 1 ] && echo NOTHING || echo SLOWLIGHT_EXACT_FLOWS), ./tcp, "{index}", "{flows}"]}]
switch: {ecn: {min: 50kB}}
traffic: {completion: sender, training_step: {forward: 1us, backward: 100us, microbatches: 4, pipeline: {ranks: 4, size: 1kB}}}
faults: [{link: tor0>h0, loss: 1, at: 137us, until: 143us}]
END
timeout 50 "$S" run x/e.yaml -o out --threads 1 > run.log 2>&1 || unfit "the run"
python3 - <<'END'
import csv, sys
flows = list(csv.DictReader(open("out/flows.csv")))
acked = max(int(f["fct_ns"]) for f in flows if f["src"] == "0" and f["bytes"] == "1000")
end = max(int(f["fct_ns"]) for f in flows)
print(f"the last forward flow is acknowledged at {acked} ns, and the job ends {end - acked} ns later (right: at least 400000)")
sys.exit(2 if acked < 1e6 else end - acked < 400000)
END
