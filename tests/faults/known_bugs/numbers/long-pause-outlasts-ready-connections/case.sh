#!/bin/bash
# A sender stands still while 100 short flows begin, each to another host. They must end together.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 has 60 flows.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
{ echo src,dst,bytes,start_ns; seq -f '0,%.0f,1000,36000000' 1 "$([ "$CONTROL" = 1 ] && echo 60 || echo 100)"; } > flows.csv
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 101}, latency: 100us}
programs: [{run: [tcp, "{index}", "{flows}"]}]
traffic: {file: flows.csv}
faults: [{host: 0, pause: true, at: 30ms, until: 37ms}]
END
timeout 60 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
us=$(awk -F, 'NR > 1 && $7 > most {most = $7} END {print int(most / 1000)}' ../out/flows.csv)
echo "the slowest flow took $us us; due: under 1400"
[ "$us" -lt 1400 ]
