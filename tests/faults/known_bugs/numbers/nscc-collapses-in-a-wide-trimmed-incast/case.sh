#!/bin/bash
# 5,000 flows whose bytes need 33 ms go into one link, under NSCC with trimming. Most must finish in 50 ms.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 trims nothing.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
{ echo src,dst,bytes,start_ns; for flow in $(seq 0 4999); do echo "$((1 + flow % 50)),0,20000,1000000"; done; } > flows.csv
cat > e.yaml <<END
stop: 50ms
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 51}, rate: 25Gbps}
switch: {ecn: {at: dequeue, min: 66kB, max: 264kB}, trim: $([ "$CONTROL" = 1 ] && echo off || echo {})}
host: {rdma: {transport: nscc}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {file: flows.csv}
END
"$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
finished=$(python3 -c 'import json; print(json.load(open("../out/summary.json"))["flows"]["finished"])') || exit 2
echo "$finished of 5000 flows finished; due: over 2500"
[ "$finished" -gt 2500 ]
