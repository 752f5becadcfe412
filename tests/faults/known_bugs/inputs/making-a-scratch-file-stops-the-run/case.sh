#!/bin/bash
# A script makes its own folder and file in /tmp, and the shown project has tmp/work too. CONTROL=1 calls the project's tmp/other.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir -p "$D/project/x" && cd "$D/project/x" || exit 2
mkdir -p "../tmp/$([ "$CONTROL" = 1 ] && echo other || echo work)" || exit 2
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
show: [..]
programs: [{hosts: 0, run: [bash, -c, "cd /tmp; rm -rf work; mkdir work; echo right > work/a; cat work/a"]}]
END
timeout 100 "$S" run e.yaml -o "$D/out" --threads 1 > "$D/log" 2>&1 || { grep -m1 'may mean' "$D/log" && exit 1; cat "$D/log"; exit 2; }
grep right "$D/out/hosts/h0/stdout" || exit 1
