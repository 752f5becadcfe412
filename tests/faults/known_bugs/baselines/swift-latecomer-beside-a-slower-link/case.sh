#!/bin/bash
# Under flowlet routing over paths that differ in rate, a late Swift flow takes most of a link. With CONTROL=1 they differ in length instead.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
cd "$D" || exit 2
mkdir x
[ "$CONTROL" = 1 ] && SLOWER="latency: 5us" || SLOWER="rate: 10Gbps"
printf 'src,dst,bytes,start_ns\n1,0,endless,100000\n2,0,endless,100000\n3,0,endless,1000000\n' > x/f.csv
cat > x/e.yaml <<END
topology:
  graph:
    hosts: 6
    switches: [l, r, x, y]
    links: [[0, r], [1-5, l], {between: [[l, r], x]}, {between: [[l, r], y], $SLOWER}]
  latency: 1us
switch: {routing: flowlet, shared_buffer: {size: 32MB}}
host: {rdma: {transport: swift}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {file: f.csv}
measure: {goodput: 0, goodput_by: pair, interval: 4ms, from: 16ms}
stop: 20ms
END
timeout 100 "$S" run x/e.yaml -o out --threads 1 > run.log 2>&1 || { cat run.log; exit 2; }
python3 - <<'END'
import csv
rates = [float(row["gbps"]) for row in csv.DictReader(open("out/goodput.csv"))]
print("Gb/s:", *rates)
quick = [rate for rate in rates if rate > 10]  # these cannot be on the slower path
exit(2 if not quick else max(quick) > 2.5 * min(quick))
END
