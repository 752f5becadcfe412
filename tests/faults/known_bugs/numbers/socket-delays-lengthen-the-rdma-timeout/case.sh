#!/bin/bash
# One RDMA flow loses its only packet. host.tx_delay and rx_delay do not apply to its packets, so they must not multiply its time.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 gives delays of 100 ns.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 1}}
host: {rdma: {}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {incast: {senders: 1, size: 1kB}}
faults: [{links: host, share: 100%, down: true, at: 99us, until: 200us, reroute: never}]
END
delay=$([ "$CONTROL" = 1 ] && echo 100ns || echo 20us)
timeout 50 "$S" run e.yaml -o ../plain > ../log 2>&1 || { cat ../log; exit 2; }
timeout 50 "$S" run e.yaml --set host.tx_delay=$delay --set host.rx_delay=$delay -o ../delayed > ../log 2>&1 ||
  { grep -q x_delay ../log && { echo "refused by name, as may be"; exit 0; }; cat ../log; exit 2; }
plain=$(awk -F, 'NR == 2 { print $7 }' ../plain/flows.csv) delayed=$(awk -F, 'NR == 2 { print $7 }' ../delayed/flows.csv)
[ "$plain" -gt 1000000 ] || exit 2
echo "with delays of $delay the flow takes $delayed ns; due: about $plain, as without"
[ "$delayed" -lt $((plain * 11 / 10)) ]
