#!/bin/bash
# Under `planes`, a bound SCTP socket takes an MTU of 1,500 for one of 4,200. With CONTROL=1 it is not bound.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > p.py <<'END'
import socket, struct, sys, time
SCTP, MAXSEG = 132, 13
s = socket.socket(socket.AF_INET, socket.SOCK_STREAM, SCTP)
if sys.argv[1] == "server":
    s.bind(("", 5000))
    s.listen()
    peer = s.accept()[0]
    while peer.recv(1 << 20): pass
else:
    if sys.argv[1] == "bound": s.bind(("h1", 0))
    s.connect(("h0", 5000))
    s.sendall(bytes(100000))
    time.sleep(0.01)
    print(struct.unpack("ii", s.getsockopt(SCTP, MAXSEG, 8))[1])
END
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 2, wiring: planes}, mtu: 4200}
host: {stack: linux, nics: 2, linux: {modules: [sctp]}}
programs:
  - {hosts: 0, run: [/usr/bin/python3, p.py, server]}
  - {hosts: 1, start: 100ms, run: [/usr/bin/python3, p.py, $([ "$CONTROL" = 1 ] && echo free || echo bound)]}
stop: 1s
END
timeout 100 "$S" run e.yaml -o ../out > ../log 2>&1 || { cat ../log; exit 2; }
read -r bytes < ../out/hosts/h1/stdout || exit 2
echo "a chunk holds $bytes bytes"
[ "$bytes" = 4152 ]
