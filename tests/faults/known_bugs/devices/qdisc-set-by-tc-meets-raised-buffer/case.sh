#!/bin/bash
# A blocking socket writes 5,000 datagrams behind an `fq` that tc has set. Linux's own buffer would block it first.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 gives it that buffer.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > send.py <<'END'
import socket
door = socket.socket(type=socket.SOCK_DGRAM)
for _ in range(5000):
    door.sendto(bytes(1400), ("198.18.0.2", 9))
END
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {overrides: [{hosts: 0, stack: linux$([ "$CONTROL" = 1 ] && echo ", linux: {sysctl: {net.core.wmem_default: 212992}}")}]}
programs: [{hosts: 0, run: [sh, -ec, "tc qdisc replace dev eth0 root fq; /usr/bin/python3 send.py"]}]
show: [send.py]
END
PATH=$PATH:/usr/sbin timeout 1500 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
unsent=$(awk -F, '$1 == 0 {print $2}' ../out/unsent.csv 2> /dev/null)
echo "${unsent:=0} of 5000 datagrams were dropped on their way out; due: 0"
[ "$unsent" = 0 ]
