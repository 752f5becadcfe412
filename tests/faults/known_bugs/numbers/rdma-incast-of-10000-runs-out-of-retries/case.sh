#!/bin/bash
# 10,000 flows of 9 kB go into one link of 10 Gb/s, which needs 75 ms for them. No link fails, so all must finish.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 has 500 flows.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
play() { timeout 100 "$S" run e.yaml -o "../$1" --threads 1 "${@:2}" > ../log 2>&1 || { cat ../log; exit 2; }; }
python3 -c "
print('src,dst,bytes,start_ns')
for i in range($([ "$CONTROL" = 1 ] && echo 500 || echo 10000)): print(f'{1 + i % 40},0,9000,1000')" > f.csv
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 41}, rate: 10Gbps}
switch: {ecn: {min: 50kB}, port_buffer: 200kB}
host: {rdma: {transport: swift}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {file: f.csv}
stop: 20s
END
play swift
play nscc --set host.rdma.transport=nscc
python3 - <<'END'
import csv, sys
lost = {run: sum(not f['fct_ns'] for f in csv.DictReader(open(f'../{run}/flows.csv'))) for run in ('swift', 'nscc')}
print(f'flows that never finish: {lost}; due: none')
sys.exit(any(lost.values()))
END
