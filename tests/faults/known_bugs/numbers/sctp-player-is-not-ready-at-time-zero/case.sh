#!/bin/bash
# h0 is paused from time zero to 500 us. The sctp player must get ready before that pause, as its rivals do, and report its goodput.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 begins the pause at 50 us.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}}
programs: [{run: [sctp, "{index}", "{flows}"]}]
traffic: {all_to_all: {size: 64kB}}
measure: {goodput: all}
faults: [{host: 0, pause: true, at: $([ "$CONTROL" = 1 ] && echo 50us || echo 0us), until: 500us}]
END
timeout 50 "$S" run e.yaml -o ../out > ../log 2>&1 || { cat ../log; exit 2; }
empty=$(awk -F, 'NR > 1 && $7 == ""' ../out/goodput.csv | wc -l)
grep -o 'goodput.csv has empty cells[^"]*' ../out/summary.json
echo "goodput.csv has $empty rows with empty cells; due: 0"
[ "$empty" = 0 ]
