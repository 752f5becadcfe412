#!/bin/bash
# A socket of IPv4 binds 198.18.0.2, and then one of IPv6 binds ::ffff:198.18.0.2, both with SO_REUSEADDR. As on Linux, the first must get IPv4's datagram.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 uses Linux's stack.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > node.py <<'EOF'
import select, socket, sys, time
if sys.argv[1] == "0":
    time.sleep(0.001)
    socket.socket(type=socket.SOCK_DGRAM).sendto(b"x", ("198.18.0.2", 9))
    sys.exit()
ends = [socket.socket(family, socket.SOCK_DGRAM) for family in (socket.AF_INET, socket.AF_INET6)]
for end, address in zip(ends, ("198.18.0.2", "::ffff:198.18.0.2")):
    end.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    end.bind((address, 9))
print(select.select(ends, [], [])[0][0].family.name)
EOF
cat > e.yaml <<EOF
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {ipv6: true$([ "$CONTROL" = 1 ] && echo ", stack: linux")}
programs: [{run: [/usr/bin/python3, node.py, "{index}"]}]
EOF
timeout 1500 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
read -r family < ../out/hosts/h1/stdout || exit 2
echo "the socket of $family got the datagram; that of AF_INET was due"
[ "$family" = AF_INET ]
