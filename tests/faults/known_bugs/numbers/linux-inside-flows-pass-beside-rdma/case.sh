#!/bin/bash
# A ring over both NICs of each host, played by tcp on Linux's stack, beside host.rdma. It must be refused as it is without host.rdma, or take the time of internal_rate.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 leaves host.rdma out.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {stack: linux, nics: 2, internal_rate: 100Gbps$([ "$CONTROL" = 1 ] || echo ', rdma: {}')}
programs: [{run: [tcp, "{index}", "{flows}"]}]
traffic: {ring_all_reduce: {size: 4MB, nics: all}}
END
timeout 1000 "$S" run e.yaml -o ../out > ../log 2>&1
case $? in
  0) echo "the run is complete" ;;
  2) grep -q "between two NICs" ../log && echo "refused by name, as may be" || { cat ../log; exit 2; } ;;
  *) grep -m1 "impossible time" ../log && exit 1; cat ../log; exit 2 ;;
esac
