#!/bin/bash
# On Linux, an all-to-all of sctp overflows its own sockets, and takes 1.4 times too long. With CONTROL=1 its sends never block.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
echo src,dst,bytes,start_ns > f.csv
for a in {0..7}; do for b in {0..7}; do [ $a = $b ] || echo $a,$b,2000000,0; done; done >> f.csv
cat > e.yaml <<END
stop: 1s
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 8}}
switch: {port_buffer: 8MB}
host: {stack: linux, linux: {sysctl: {$([ "$CONTROL" = 1 ] && echo net.core.wmem_default: 16000000)}}}
programs: [{run: [sctp, "{index}", "{flows}"]}]
traffic: {file: f.csv}
END
timeout 100 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
python3 -c "
import json, sys
dropped = json.load(open(sys.argv[1]))['counters'].get('drops_socket_full', 0)
print(f'full sockets dropped {dropped} packets; right is 0')
sys.exit(dropped != 0)" ../out/summary.json
