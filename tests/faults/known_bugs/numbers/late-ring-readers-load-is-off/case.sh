#!/bin/bash
# Receivers over DPDK read their ring later than their packets arrive, and their row of framing is taken out. CONTROL=1 has the free CPU.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D" || exit 2
cat > x/e.yaml <<END
stop: 121ms
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}, rate: 40Gbps}
programs: [{run: [sh, -c, 'trap "wait; sed -i /framing/d carried.csv" TERM; $(dirname "$S")/guests/transport-dpdk {index} {flows} & wait']}]
traffic: {sizes: 1MB, load: 0.9, start: 120ms, duration: 500us}
measure: {goodput: all, goodput_by: pair, interval: 100us}
host: {nic_owner: af_packet$([ "$CONTROL" = 1 ] || echo ', cpu: counted, instruction_cost: 2ns, free_until: network')}
END
"$S" run x/e.yaml -o out --threads 1 >log 2>&1 || { cat log; exit 2; }
python3 - <<'END'
import csv, json, sys
f = json.load(open("out/summary.json"))["flows"]
if f["carried_load"] is None: print("no carried load"); sys.exit(0)
rows = [r for r in csv.DictReader(open("out/goodput.csv")) if f["load_from_ns"] <= int(r["start_ns"]) < f["carried_to_ns"]]
a, b = sum(int(r["carried_bytes"]) for r in csv.DictReader(open("out/loads.csv"))), sum(int(r["bytes"]) for r in rows)
print(f"carried_load {f['carried_load']}: {a} bytes in loads.csv, {b} in goodput.csv")
sys.exit(abs(a - b) > b / 100)
END
