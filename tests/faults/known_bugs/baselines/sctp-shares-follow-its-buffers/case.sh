#!/bin/bash
# Three endless sctp flows into one host. One sender has a NIC of 25 Gb/s, and so a quarter of the others' buffers. With CONTROL=1 it has 100 Gb/s.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
printf 'src,dst,bytes,start_ns\n1,0,endless,100000\n2,0,endless,100000\n3,0,endless,100000\n' > f.csv
cat > e.yaml <<END
stop: 10ms
topology:
  latency: 1us
  graph: {hosts: 4, switches: [s], links: [[0-2, s], {between: [3, s], rate: $([ "$CONTROL" = 1 ] && echo 100 || echo 25)Gbps}]}
programs: [{run: [sctp, "{index}", "{flows}"]}]
traffic: {file: f.csv}
measure: {goodput: 0, goodput_by: pair, interval: 5ms, from: 5ms}
END
timeout 100 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
python3 -c "
import csv, sys
gbps = sum(float(row['gbps']) for row in csv.DictReader(open(sys.argv[1])) if row['src'] == '3')
print(f'the slow sender has {gbps:.1f} Gb/s; right is over 18')
sys.exit(gbps <= 18)" ../out/goodput.csv
