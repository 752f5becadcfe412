#!/bin/bash
# Receivers on Linux's stack read later than their packets arrive. CONTROL=1 has the free CPU.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D" || exit 2
cat > x/e.yaml <<END
stop: 50ms
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}, rate: 40Gbps}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {request_reply: {request: 100B, reply: 12kB, load: 0.3}, duration: 1ms}
measure: {goodput: all, goodput_by: pair}
host: {stack: linux$([ "$CONTROL" = 1 ] || echo ', cpu: counted')}
END
"$S" run x/e.yaml -o out --threads 1 >log 2>&1 || { cat log; exit 2; }
python3 - <<'END'
import csv, json, sys
s = json.load(open("out/summary.json")); f = s["flows"]
rows = [r for r in csv.DictReader(open("out/goodput.csv")) if f["load_from_ns"] <= int(r["start_ns"]) < f["carried_to_ns"]]
loads = list(csv.DictReader(open("out/loads.csv")))
if any(not r["goodput_bytes"] for r in loads) or any(not r["bytes"] for r in rows): print("empty"); sys.exit(0)
a, b = sum(int(r["goodput_bytes"]) for r in loads), sum(int(r["bytes"]) for r in rows)
print(f"goodput in the period: {a} in loads.csv (carried_load {f['carried_load']}), and {b} in goodput.csv")
sys.exit(abs(a - b) > b / 50)
END
