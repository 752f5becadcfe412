#!/bin/bash
# A link is down for the first millisecond, and eight flows start at 5 ms. They must take as long as without that fault.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 takes down an idle link instead.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
play() { timeout 100 "$S" run e.yaml -o "../$1" --threads 1 "${@:2}" > ../log 2>&1 || { cat ../log; exit 2; }; }
{ echo src,dst,bytes,start_ns; for i in $(seq 8); do echo 0,1,1000,5000000; done; } > f.csv
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 3}}
programs: [{run: [tcp, "{index}", "{flows}"]}]
traffic: {file: f.csv}
END
play plain
play faulty --set "faults=[{link: tor0<>h$([ "$CONTROL" = 1 ] && echo 2 || echo 1), down: true, until: 1ms}]"
python3 - <<'END'
import csv, sys
plain, faulty = (sorted(int(f['fct_ns']) for f in csv.DictReader(open(f'../{run}/flows.csv'))) for run in ('plain', 'faulty'))
print(f'without the fault {plain}, and with it {faulty}; due: the same')
sys.exit(faulty[-1] > 1.2 * plain[-1])
END
