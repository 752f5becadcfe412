#!/bin/bash
# A ring all-reduce with fresh payloads beside a light background, by the rdma player on counted CPUs, on a lossless switch. No flow may wait for a timeout.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 reuses the payloads.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 8}}
switch: {shared_buffer: {}, pfc: {}}
host: {rdma: {}, cpu: counted}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {sizes: storage, load: 0.1, duration: 3ms, ring_all_reduce: {size: 64MB}, payload: $([ "$CONTROL" = 1 ] && echo reused || echo fresh)}
END
timeout 100 "$S" run e.yaml -o ../out > ../log 2>&1 || { cat ../log; exit 2; }
python3 - <<'END'
import csv, json, sys
summary = json.load(open("../out/summary.json"))
times = [int(row["fct_ns"] or 10**12) for row in csv.DictReader(open("../out/flows.csv")) if row["class"] == "background"]
late, closed = sum(time > 30_000_000 for time in times), summary["counters"]["drops_port_closed"]
print(f"{late} of {len(times)} background flows took over 30 ms, {closed} packets found no queue pair, warnings: {summary['warnings']}; due: none")
sys.exit(1 if late or closed else 0)
END
