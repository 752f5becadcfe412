#!/bin/bash
# A host pauses for 1 ms. No flow of rdma may take much longer than that.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 leaves the payload reused.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
play() { timeout 100 "$S" run e.yaml -o "../$1" --threads 1 "${@:2}" > ../log 2>&1 || { cat ../log; exit 2; }; }
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 8}}
switch: {shared_buffer: {size: 32MB}, pfc: {}, ecn: {min: 400kB, max: 1600kB, probability: 0.2}}
host: {rdma: {transport: dcqcn}}
programs: [{run: [rdma, "{index}", "{flows}"]}]
traffic: {sizes: 20kB, load: 0.2, duration: 3ms, payload: $([ "$CONTROL" = 1 ] && echo reused || echo fresh)}
faults: [{host: 0, pause: true, at: 1ms, until: 2ms}]
END
play fresh
play small --set traffic.payload=reused --set traffic.sizes=$([ "$CONTROL" = 1 ] && echo 20kB || echo 2kB) --set "faults=[{host: 0, pause: true, at: 500us, until: 2500us}]"
python3 - <<'END'
import csv, sys
bad = False
for run in 'fresh', 'small':
    times = [int(f['fct_ns']) for f in csv.DictReader(open(f'../{run}/flows.csv'))]
    slow = sum(t > 5e6 for t in times)
    print(f'{run}: {slow} of {len(times)} flows took over 5 ms, the longest {max(times)} ns, the mean {sum(times) // len(times)}; due: none')
    bad |= run == 'fresh' and slow != 0  # the other is only shown
sys.exit(bad)
END
