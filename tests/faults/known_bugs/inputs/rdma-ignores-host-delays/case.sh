#!/bin/bash
# host.internal_rate can have no effect with one NIC, and host.tx_delay none if only the rdma player runs. Each must be refused, or change the flows' times.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 gives neither key.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {rdma: {}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {permutation: {size: 64kB}}
END
timeout 50 "$S" run e.yaml -o ../plain > ../log 2>&1 || { cat ../log; exit 2; }
[ "$CONTROL" = 1 ] && exit 0
ignored=
for setting in internal_rate=1Gbps tx_delay=50us rx_delay=50us; do
  key=${setting%=*}
  timeout 50 "$S" run e.yaml --set host.$setting -o ../$key > ../log 2>&1
  case $? in
    0) cmp -s ../plain/flows.csv ../$key/flows.csv && ignored="$ignored $key" ;;
    2) grep -q $key ../log || { cat ../log; exit 2; } ;;
    *) cat ../log; exit 2 ;;
  esac
done
echo "accepted without effect:${ignored:- none}"
[ -z "$ignored" ]
