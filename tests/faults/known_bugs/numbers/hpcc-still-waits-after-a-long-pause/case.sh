#!/bin/bash
# 40 fresh flows of 1 MB begin in a pause of their receiver, under hpcc. CONTROL=1 has 30, for which it is ready.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
{ echo src,dst,bytes,start_ns; seq -f '1,0,1000000,%.0f' 1000000 125000 5875000 | head -n "$([ "$CONTROL" = 1 ] && echo 30 || echo 40)"; } > f.csv
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
switch: {pfc: {}, shared_buffer: {size: 32MB}, telemetry: true}
host: {rdma: {transport: hpcc}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {file: f.csv, payload: fresh}
faults: [{host: 0, pause: true, at: 500us, until: 7ms}]
END
timeout 60 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
grep Warning ../log
us=$(awk -F, 'NR > 1 && $7 > most {most = $7} END {print int(most / 1000)}' ../out/flows.csv)
echo "the slowest flow took $us us; due: under 10000"
[ "$us" -lt 10000 ]
