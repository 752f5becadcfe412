#!/bin/bash
# A program looks for an optional module in each node_modules above its script, as Node does. CONTROL=1 names the script by a relative path.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir -p "$D/project/x" && cd "$D/project/x" || exit 2
mkdir -p ../node_modules/ws ../app && echo 7 > ../node_modules/ws/index.js || exit 2
cat > ../app/s.py <<'END'
import pathlib
for name in "ws", "bufferutil":
    print(any((up / "node_modules" / name).exists() for up in pathlib.Path(__file__).resolve().parents), end=" ")
END
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
show: [../node_modules]
programs: [{hosts: 0, run: [/usr/bin/python3, $([ "$CONTROL" = 1 ] && echo .. || echo "$D/project")/app/s.py]}]
END
timeout 100 "$S" run e.yaml -o "$D/out" --threads 1 > "$D/log" 2>&1 || { grep -m1 'may mean' "$D/log" && exit 1; cat "$D/log"; exit 2; }
grep 'True False' "$D/out/hosts/h0/stdout" || exit 1
