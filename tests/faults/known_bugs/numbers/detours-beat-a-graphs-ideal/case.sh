#!/bin/bash
# In a triangle, UGAL takes a lone flow round a thin link. Its slowdown must not be below 1.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 takes no detours.
EXAMPLES=$(realpath "$(dirname "$0")/../../../../../examples/switches")
. "$(dirname "$0")/../../lib.sh"
mkdir x && cp "$EXAMPLES"/{ugal.c,ecmp.h} x || unfit "no example"
printf 'src,dst,bytes,start_ns\n0,1,2000000,100000\n' >x/f.csv
[ "$CONTROL" = 1 ] && DETOURS=false || DETOURS=true
cat >x/e.yaml <<END
topology:
  graph:
    hosts: 3
    switches: [a, b, c]
    links: [[0, a], [1, b], [2, c], {between: [a, b], rate: 10Gbps}, [a, c], [b, c]]
switch:
  own: {code: ugal.c, parameters: {switches_per_group: 1, detours: $DETOURS}}
  trim: {}
  ecn: {min: 66kB, max: 264kB, probability: 1, at: dequeue}
host: {rdma: {transport: nscc}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {file: f.csv}
END
"$S" run x/e.yaml -o out --threads 1 >run.log 2>&1 || unfit "the run failed"
SLOWDOWN=$(awk -F, 'NR == 2 {print $9}' out/flows.csv)
[ "$SLOWDOWN" ] || unfit "the flow did not finish"
echo "the slowdown is $SLOWDOWN"
awk "BEGIN {exit $SLOWDOWN < 0.999}"
