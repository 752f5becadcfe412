#!/bin/bash
# The experiment.yaml of a run under DCQCN must say its `cnp_interval`. With CONTROL=1 the experiment gives it.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cat > x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 3}}
host: {rdma: {transport: dcqcn, parameters: {$([ "$CONTROL" = 1 ] && echo cnp_interval: 4us)}}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {incast: {senders: 2, size: 100kB, receiver: 0}}
END
timeout 50 "$S" run x/e.yaml -o out --threads 1 > run.log 2>&1 || unfit "the run"
grep cnp_interval out/experiment.yaml || { echo "experiment.yaml lacks cnp_interval"; exit 1; }
