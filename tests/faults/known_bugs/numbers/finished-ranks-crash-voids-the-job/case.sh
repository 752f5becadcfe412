#!/bin/bash
# Rank 0 is through at 1 ms, and its host crashes at 3 ms. Rank 2 has no flows, and computes until 5 ms. The job must be done then.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 crashes rank 1, which is just as finished.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > step.goal <<'EOF'
num_ranks 3
rank 0 {
m: send 9b to 1 tag 0
c: calc 1000000
}
rank 1 {
m: recv 9b from 0 tag 0
c: calc 1000000
}
rank 2 {
c: calc 5000000
}
EOF
cat > e.yaml <<EOF
stop: 20ms
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 3}}
traffic: {file: step.goal}
programs: [{run: [transport, "{index}", "{flows}"]}]
faults: [{host: $([ "$CONTROL" = 1 ] && echo 1 || echo 0), crash: true, at: 3ms}]
EOF
timeout 100 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
grep crashed ../log
took=$(python3 -c 'import json; print(json.load(open("../out/summary.json"))["jobs"][0]["completion_ns"])') || exit 2
echo "the job took $took ns; 5000000 was due"
[ "$took" = 5000000 ]
