#!/bin/bash
# SCTP with partial reliability and a partial delivery point, on a lossy link. The last messages are read, and nothing stays queued.
# What the receiver threw away must be no goodput.
# Usage: bash case.sh PATH/TO/slowlight. Exits with 1 if the fault shows, 0 if not, 2 if the set-up failed.
S=$(realpath "$1") || exit 2
if [ -z "${ISOLATED:-}" ] && unshare -n true 2>/dev/null; then
  ISOLATED=1 exec unshare -n bash -c 'ip link set lo up && exec bash "$@"' -- "$0" "$S"
fi
D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
cd "$D" || exit 2
POINT=4000
cat > p.py <<END
import select, socket, struct, sys, time
s = socket.socket(socket.AF_INET, socket.SOCK_SEQPACKET, 132)
if int(sys.argv[1]) % 2 == 0:
    s.setsockopt(132, 19, $POINT)  # SCTP_PARTIAL_DELIVERY_POINT
    s.bind(('', 9)); s.listen(); total = last = 0
    while select.select([s], [], [], 70)[0]:
        size = len(s.recv(70000)); total += size; last += size == 777
    print(total, last, open('/proc/net/sctp/assocs').readlines()[1].split()[8])
else:
    s.setsockopt(1, 32, 1 << 22)  # SO_SNDBUFFORCE
    time.sleep(.001); to = (f'h{int(sys.argv[1]) - 1}', 9); s.connect(to)
    def send(size, stream, flags): s.sendmsg([bytes(size)], [(132, 1, struct.pack('HHH2x5Ii', stream, 0, flags, 0, 0, flags >> 5, 0, 0, 0))], 0, to)
    for i in range(40): send(60000, 0, 0x21)  # unordered, and repeated at most once
    time.sleep(20)
    for i in range(20): send(777, 0, 1)  # reliable: they show that it has not stalled
    time.sleep(100)
END
cat > e.yaml <<END
topology: {mtu: 1500, fat_tree: {racks_per_pod: 1, hosts_per_rack: 12}}
host: {stack: linux, linux: {modules: [sctp]}}
programs: [{run: [/usr/bin/python3, -S, p.py, "{index}"]}]
faults: [$(for h in 0 2 4 6 8 10; do printf '{link: tor0>h%d, loss: 3%%},' $h; done)]
measure: {goodput: all, interval: 1s}
stop: 500s
END
timeout 500 "$S" run e.yaml -o out --state "$D/state" --threads 1 > out.log 2>&1 || { cat out.log; exit 2; }
python3 - <<'END'
import csv, sys
wrong = 0
for host in range(0, 12, 2):
    read, last, queued = map(int, open(f'out/hosts/h{host}/stdout').read().split())
    good = sum(int(r['bytes']) for r in csv.DictReader(open('out/goodput.csv')) if r['dst'] == str(host))
    print(f'h{host} read {read} bytes, and {last} of the 20 last messages; {queued} are queued; goodput.csv has {good} ({good - read:+})')
    wrong |= last == 20 and not queued and good != read
sys.exit(int(wrong))
END
