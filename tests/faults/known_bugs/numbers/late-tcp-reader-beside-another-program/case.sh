#!/bin/bash
# The tcp player shares its hosts with an idle program, and reads late. CONTROL=1 has the free CPU.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D" || exit 2
cat > x/e.yaml <<END
stop: 1500us
seed: 4
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}, rate: 40Gbps}
programs: [{run: [tcp, "{index}", "{flows}"]}, {run: [sleep, "1"], expect: any}]
traffic: {sizes: 2MB, load: 0.9, duration: 1ms}
measure: {goodput: all, goodput_by: pair, interval: 100us}
host: {$([ "$CONTROL" = 1 ] || echo "${HOST:-cpu: counted}")}
END
"$S" run x/e.yaml -o out --threads 1 >log 2>&1 || { cat log; exit 2; }
python3 - <<'END'
import csv, json, sys
f = json.load(open("out/summary.json"))["flows"]
rows = [r for r in csv.DictReader(open("out/goodput.csv")) if f["load_from_ns"] <= int(r["start_ns"]) < f["carried_to_ns"]]
loads = list(csv.DictReader(open("out/loads.csv")))
if f["carried_load"] is None: print("no carried load"); sys.exit(0)
a, b = sum(int(r["carried_bytes"]) for r in loads), sum(int(r["bytes"]) for r in rows)
print(f"carried_load {f['carried_load']}: {a} bytes in loads.csv, {b} in goodput.csv; late_bytes {sum(int(r.get('late_bytes', 0)) for r in loads)}")
sys.exit(abs(a - b) > b / 100)
END
