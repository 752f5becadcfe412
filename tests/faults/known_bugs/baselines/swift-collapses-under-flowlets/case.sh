#!/bin/bash
# Under flowlet routing, a lone Swift flow on the slower of two paths takes nine times its time. With CONTROL=1 the paths are alike.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
[ "$CONTROL" = 1 ] && QUICK=10us || QUICK=1us
printf 'src,dst,bytes,start_ns\n0,1,20000000,0\n' > f.csv
cat > e.yaml <<END
topology:
  graph:
    hosts: 2
    switches: [a, b, c, d]
    links:
      - {between: [h0, a], rate: 100Gbps, latency: 1us}
      - {between: [h1, b], rate: 100Gbps, latency: 1us}
      - {between: [a, c], rate: 100Gbps, latency: $QUICK}
      - {between: [c, b], rate: 100Gbps, latency: $QUICK}
      - {between: [a, d], rate: 100Gbps, latency: 10us}
      - {between: [d, b], rate: 100Gbps, latency: 10us}
switch: {routing: flowlet}
host: {rdma: {transport: swift}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {file: f.csv}
stop: 1s
END
timeout 100 "$S" run e.yaml -o ../out > ../log 2>&1 || { cat ../log; exit 2; }
ns=$(python3 -c 'import csv; print(int(float(next(csv.DictReader(open("../out/flows.csv")))["fct_ns"])))') || exit 2
echo "20 MB took $((ns / 1000)) us; the slower path allows 1660"
[ "$ns" -lt 2500000 ]
