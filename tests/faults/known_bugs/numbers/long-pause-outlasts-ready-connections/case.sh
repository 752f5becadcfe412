#!/bin/bash
# Under rdma, a receiver stands still while 5,000 short flows begin. Their last must wait for no timeout of 67 ms.
# Under tcp, a sender stands still while 100 short flows begin, each to another host. They must end together.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 has 4,000 and 60 flows.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
{ echo src,dst,bytes,start_ns; seq -f '1,0,1000,%.0f' 1000000 1000 "$([ "$CONTROL" = 1 ] && echo 4999000 || echo 5999000)"; } > rdma.csv
cat > rdma.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
switch: {pfc: {}, shared_buffer: {size: 32MB}, ecn: {min: 100kB}}
host: {rdma: {}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {file: rdma.csv}
faults: [{host: 0, pause: true, at: 500us, until: 7ms}]
END
{ echo src,dst,bytes,start_ns; seq -f '0,%.0f,1000,36000000' 1 "$([ "$CONTROL" = 1 ] && echo 60 || echo 100)"; } > tcp.csv
cat > tcp.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 101}, latency: 100us}
programs: [{run: [tcp, "{index}", "{flows}"]}]
traffic: {file: tcp.csv}
faults: [{host: 0, pause: true, at: 30ms, until: 37ms}]
END
shows=0
play() {
  timeout 60 "$S" run "$1.yaml" -o "../$1" --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
  us=$(awk -F, 'NR > 1 && $7 > most {most = $7} END {print int(most / 1000)}' "../$1/flows.csv")
  echo "the slowest flow of $1 took $us us; due: under $2"
  [ "$us" -lt "$2" ] || shows=1
}
play rdma 10000
play tcp 1400
exit $shows
