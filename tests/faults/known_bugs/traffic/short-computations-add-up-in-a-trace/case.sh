#!/bin/bash
# Three ranks compute for 80 us after most messages, over round trips of 400 us. The job must take its ideal time with a player that reads
# only {flows}. With CONTROL=1 it reads the exact list.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cp "$(dirname "$S")/guests/transport" x || exit 2
python3 - > x/t.goal <<'END'
print("num_ranks 3")
for rank in range(3):
    print(f"rank {rank} {{\nc0: calc 0")
    for step in range(1, 41):
        peer, first = (rank + 1 + step % 2) % 3, (step - 1) // 2 * 2
        print(f"s{step}: send 9b to {peer} tag {first} cpu 1\ns{step} requires c{first}")
        print(f"r{step}: recv 9b from {peer} tag {first}\nr{step} requires c{step - 1}")
        print(f"c{step}: calc {80000 * (rank == 0 or step % 2)}\nc{step} requires r{step}")
    print("}")
END
cat > x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 3}, latency: 100us}
programs: [{run: [env, -u, $([ "$CONTROL" = 1 ] && echo NOTHING || echo SLOWLIGHT_EXACT_FLOWS), ./transport, "{index}", "{flows}"]}]
traffic: {file: t.goal}
END
timeout 50 "$S" run x/e.yaml -o out --threads 1 > run.log 2>&1 || unfit "the run"
python3 - <<'END'
import json, sys
job, = json.load(open("out/summary.json"))["jobs"]
print(f"the job takes {job['completion_ns']} ns (right: {job['ideal_ns']})")
sys.exit(job["completion_ns"] > 1.02 * job["ideal_ns"])
END
