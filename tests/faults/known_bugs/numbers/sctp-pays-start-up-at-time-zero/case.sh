#!/bin/bash
# On a counted CPU, sctp plays one flow at time zero. It must take no longer than one that starts later.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 starts it at 200 us.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {cpu: counted}
programs: [{run: [sctp, "{index}", "{flows}"]}]
traffic: {file: flows.csv}
END
time_from() {
  printf 'src,dst,bytes,start_ns\n1,0,1000,%s\n' "$1" > flows.csv
  timeout 60 "$S" run e.yaml -o "../out$1" --threads 1 > ../log 2>&1 && tail -n 1 "../out$1/flows.csv" | cut -d, -f7
}
first=$(time_from "$([ "$CONTROL" = 1 ] && echo 200000 || echo 0)") && later=$(time_from 500000) || { cat ../log; exit 2; }
echo "the flow took $first ns; due: about $later"
[ "$first" -le $((later * 105 / 100)) ]
