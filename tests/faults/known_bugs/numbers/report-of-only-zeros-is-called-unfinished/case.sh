#!/bin/bash
# The bundled `minimal` loses its first packets, so all that arrives is out of order and is reported as 0 bytes.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 has no fault.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
printf 'src,dst,bytes,start_ns\n0,1,100000000,0\n2,1,1000000,0\n' > flows.csv
cat > e.yaml <<END
stop: 1ms
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 3}}
traffic: {file: flows.csv}
measure: {goodput: [1], interval: 100us}
programs: [{run: [minimal, "{index}", "{flows}"]}]
$([ "$CONTROL" = 1 ] || echo 'faults: [{link: tor0>h1, down: true, every: 100us, for: 20us}]')
END
timeout 60 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
cat ../out/goodput.csv; grep -o 'goodput.csv has.*' ../log
echo "$(grep -c ',,$' ../out/goodput.csv) empty rows; due: none, and no warning"
! grep -q ',,$' ../out/goodput.csv
