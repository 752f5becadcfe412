#!/bin/bash
# Replies are offered at their request's start. With CONTROL=1 the requests have the bytes.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
s() { timeout 100 "$S" "$@" > ../log 2>&1 || { cat ../log; exit 2; }; }
sizes='request: 100B, reply: 10kB'; [ "$CONTROL" = 1 ] && sizes='request: 10kB, reply: 1B'
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}, latency: 600us}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {request_reply: {$sizes, load: 0.2}, duration: 1ms}
END
s run e.yaml -o ../out
requests=$(awk -F, '$5 == "request" { n += $4 } END { print n }' ../out/flows.csv)
offered=$(awk -F, 'NR > 1 { n += $2 } END { print n }' ../out/loads.csv)
echo "$offered bytes are offered, and $requests could begin in the period"
[ "$offered" -le $((requests * 101 / 100)) ]
