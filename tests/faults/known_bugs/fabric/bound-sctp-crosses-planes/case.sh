#!/bin/bash
# Where two NICs share a plane, an SCTP socket on a third leaves by one of them. CONTROL=1 connects to eth2.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > client.py <<'END'
import socket, sys
client = socket.socket(proto=socket.IPPROTO_SCTP)
client.settimeout(0.005)
client.bind(("240.16.0.1", 0))
client.connect_ex(("240.16.0.2" if sys.argv[1] == "1" else "198.18.0.2", 9))
sent = int(open("/sys/class/net/eth0/statistics/tx_packets").read())
print("WRONG:" if sent else "right:", sent, "packets left by eth0")
END
cat > e.yaml <<END
stop: 1s
topology: {graph: {hosts: 2, switches: [a, b], links: [{between: [0-1, a], count: 2}, [0-1, b]]}}
host: {stack: linux, linux: {modules: [sctp]}}
programs: [{hosts: 0, run: [/usr/bin/python3, client.py, "${CONTROL:-0}"]}]
END
timeout -k 2 100 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
grep -h ^WRONG ../out/hosts/*/stdout && exit 1
grep -h ^right ../out/hosts/*/stdout || exit 2
