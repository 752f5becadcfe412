#!/bin/bash
# Every PFC deadlock is named.
S=$(realpath "$1") || exit 2
D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
cd "$D" || exit 2
run() { timeout 60 "$S" run "$1" -o "$2" --state "$D/state" "${@:3}" > log 2>&1; }
links=; echo src,dst,bytes,start_ns > f.csv
for i in 0 1 2 3 4; do
  links="$links[$i, a$i], [$((i + 5)), b$i], [a$i, a$(((i + 1) % 5))], [b$i, b$(((i + 1) % 5))], "
  [ "$CONTROL" = 1 ] || echo $i,$(((i + 2) % 5)),20000000,100000 >> f.csv
  echo $((i + 5)),$(((i + 2) % 5 + 5)),20000000,100000 >> f.csv
done
cat > e.yaml <<END
stop: 20ms
topology: {graph: {hosts: 10, switches: [a0, a1, a2, a3, a4, b0, b1, b2, b3, b4], links: [$links[a0, b0]]}}
switch: {shared_buffer: {size: 500kB}, pfc: {priorities: 0}}
programs: [{run: [tcp, "{index}", "{flows}"]}]
traffic: {file: f.csv}
END
run e.yaml out && grep -q 'Flows: 0 of' log || { cat log; exit 2; }
grep deadlock log
grep deadlock log | grep -q 'b0>b1' && { [ "$CONTROL" = 1 ] || grep deadlock log | grep -q 'a0>a1'; } || exit 1
