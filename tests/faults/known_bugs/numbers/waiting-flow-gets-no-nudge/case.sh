#!/bin/bash
# Under dcqcn, a flow that waits for another goes to a paused host, behind 40 fresh flows of 1 MB. CONTROL=1 has 20.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
{ echo flow,src,dst,bytes,start_ns,after
  seq 1000000 125000 5875000 | head -n "$([ "$CONTROL" = 1 ] && echo 20 || echo 40)" | sed 's/.*/f&,1,0,1000000,&,/'
  echo a,3,2,1000,6000000,; echo b,2,0,1000,6000000,a; } > f.csv
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}}
switch: {pfc: {}, shared_buffer: {size: 32MB}, ecn: {min: 100kB}}
host: {rdma: {}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {file: f.csv, payload: fresh}
faults: [{host: 0, pause: true, at: 500us, until: 7ms}]
END
timeout 60 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
us=$(awk -F, 'END {print int($7 / 1000)}' ../out/flows.csv)
echo "the last flow took $us us; due: under 2000"
[ "$us" -lt 2000 ]
