#!/bin/bash
# Pings that end long before the only flows begin draw the warning that the CPU limited those. CONTROL=1 has no pings.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D" || exit 2
cat > x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}, rate: 1Gbps}
host: {cpu: counted}
traffic: {permutation: {size: 2kB}, start: 200ms}
programs:
  - {run: [tcp, "{index}", "{flows}"]}
$([ "$CONTROL" = 1 ] || echo '  - {hosts: 0, run: [ping, -4qf, -l, "3", -c, "2000", h1]}')
END
"$S" run x/e.yaml -o out --threads 1 >log 2>&1 || { cat log; exit 2; }
cat out/flows.csv; grep -h 'packets transmitted' out/hosts/h0/stdout*
! grep -o 'The CPU limited[^.]*' out/summary.json
