#!/bin/bash
# Six flows of 2 MB are spread over four uplinks of 25 Gb/s by a copy of NSCC that calls its `paths` `ports`. Their ideal must count all four.
# With CONTROL=1 the copy is unchanged.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../../lib.sh" || exit 2
mkdir x && cp "$HERE/../../../../../src/rdma/nscc.c" x/own.c || exit 2
[ "$CONTROL" = 1 ] || sed -i 's/"paths"/"ports"/' x/own.c
{ echo src,dst,bytes,start_ns; for _ in 1 2 3 4 5 6; do echo 0,1,2000000,10000; done; } > x/flows.csv
cat > x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 1, rack_uplinks: 4}, rate: {host: 100Gbps, aggregation: 25Gbps}}
switch: {port_buffer: 330kB, trim: {}, ecn: {min: 66kB, max: 264kB, probability: 1}}
host: {rdma: {transport: ./own.c}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {file: flows.csv}
END
timeout 100 "$S" run x/e.yaml -o out --threads 1 > run.log 2>&1 || unfit "the run"
python3 - <<'END'
import csv, sys
flow = next(csv.DictReader(open("out/flows.csv")))
print(f"a flow of {flow['fct_ns']} ns has a slowdown of {flow['slowdown']}, by an ideal of {flow['ideal_ns']} ns (right: under 200000)")
sys.exit(int(flow["ideal_ns"]) > 200000)
END
