#!/bin/bash
# One NIC sends 60 kB by a socket and 60 kB by RDMA to others of its host, at an `internal_rate` of 1 Gb/s in all. They must take turns.
# With CONTROL=1 both go by RDMA.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cat > x/flows.csv <<END
src,dst,bytes,start_ns,src_nic,dst_nic,class
0,0,60000,100000,1,2,$([ "$CONTROL" = 1 ] && echo verbs || echo socket)
0,0,60000,100000,1,0,verbs
0,1,1,100000,0,0,socket
END
cat > x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {nics: 3, internal_rate: 1Gbps, rdma: {}}
programs:
  - {run: [transport, "{index}", "{flows}"], classes: [socket]}
  - {run: [rdma, "{index}", "{flows}"], classes: [verbs]}
traffic: {file: flows.csv}
END
timeout 50 "$S" run x/e.yaml -o out --threads 1 > run.log 2>&1 || unfit "the run"
python3 - <<'END'
import csv, sys
times = [int(flow["fct_ns"]) for flow in csv.DictReader(open("out/flows.csv")) if flow["dst"] == "0"]
print(f"the flows take {times} ns (right: about 960000 each)")
sys.exit(min(times) < 800000)
END
