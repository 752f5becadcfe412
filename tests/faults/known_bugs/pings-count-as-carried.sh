#!/bin/bash
# Nothing is carried if no flow's byte arrives.
S=$(realpath "$1") || exit 2
D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
cd "$D" || exit 2
run() { timeout 60 "$S" run "$1" -o "$2" --state "$D/state" "${@:3}" > log 2>&1; }
command -v ping > /dev/null || exit 2
printf 'src,dst,bytes,start_ns\n0,1,100000000,0\n' > f.csv
ping=', {hosts: 2, run: [ping, -q, -s, 4000, -l, 20, -f, -i, 0, h1], expect: any}'; [ "$CONTROL" = 1 ] && ping=
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}}
programs: [{hosts: 1, run: [transport, "{index}", "{flows}"]}$ping]
traffic: {file: f.csv}
stop: 1ms
END
run e.yaml out || { cat log; exit 2; }
python3 - <<'END'
import json, sys
carried = json.load(open('out/summary.json'))['flows']['carried_load']
print(f'no byte of the flow arrived, and the carried load is {carried}')
sys.exit(1 if carried else 0)
END
