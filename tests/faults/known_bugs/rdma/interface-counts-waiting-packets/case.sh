#!/bin/bash
# Ten datagrams wait in the NIC behind 20 MB of more urgent RDMA. 200 us later, tx_packets must count only those that have left.
# With CONTROL=1 the datagrams are more urgent.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cat > x/probe.py <<'END'
import socket, sys, time
sends = socket.gethostname() == "h0"
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.setsockopt(socket.SOL_IP, socket.IP_TOS, int(sys.argv[1]))
(udp.connect if sends else udp.bind)(("198.18.0.3", 7))
time.sleep(0.1003 - time.monotonic() % 1)
for _ in range(10 * sends):
    udp.send(bytes(24))
time.sleep(0.1005 - time.monotonic() % 1)
print(int(open(f"/sys/class/net/eth0/statistics/{'tx' if sends else 'rx'}_packets").read()))
END
cat > x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 3}}
host: {rdma: {}}
programs:
  - {hosts: [0, 2], run: [/usr/bin/python3, -IS, probe.py, "$([ "$CONTROL" = 1 ] && echo 224 || echo 0)"]}
  - {hosts: 0-1, run: [rdma, "{index}", "{flows}", --priority, "3"]}
traffic: {file: flows.csv}
END
printf 'src,dst,bytes,start_ns\n0,1,20000000,100000000\n0,1,1,200000000\n' > x/flows.csv
timeout 50 "$S" run x/e.yaml -o out --threads 1 > run.log 2>&1 || unfit "the run"
sent=$(cat out/hosts/h0/stdout) arrived=$(cat out/hosts/h2/stdout)
[ "$sent" ] && [ "$arrived" ] || unfit "no counts"
echo "the sender counts $sent packets, and $arrived have arrived, over a path of 4 us"
[ "$sent" = "$arrived" ]
