#!/bin/bash
# Usage: bash real-cpu-in-unknown-code.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
SL=$(realpath "$1") && WORK=$(mktemp -d) || exit 2
trap 'rm -rf "$WORK"' EXIT
mkdir "$WORK/e" && cd "$WORK/e" || exit 2
grep -qw rdrand /proc/cpuinfo || exit 0
cat > e.yaml <<END
stop: 10ms
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: 0, run: ["$(dirname "$SL")/tests/guests/misbehave", gamble]}]
END
for out in a b; do timeout -k 5 200 "$SL" run e.yaml -o ../$out --state ../state-$out > ../log 2>&1 || { cat ../log; exit 2; }; done
cmp ../a/hosts/h0/stdout ../b/hosts/h0/stdout || exit 1
