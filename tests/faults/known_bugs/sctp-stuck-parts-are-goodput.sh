#!/bin/bash
# A link fails for good in the middle of an SCTP message. The parts that came can never be read, and must be no goodput.
# Usage: bash case.sh PATH/TO/slowlight. Exits with 1 if the fault shows, 0 if not, 2 if the set-up failed.
S=$(realpath "$1") || exit 2
D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
cd "$D" || exit 2
run() { local out=$1; shift; timeout 500 "$S" run e.yaml -o "$out" --state "$D/state" "$@" > "$out.log" 2>&1; }
cat > p.py <<END
import select, socket, sys, time
s = socket.socket(socket.AF_INET, socket.SOCK_SEQPACKET, 132)
if sys.argv[1] == '0':
    s.setsockopt(socket.SOL_SOCKET, 33, 1 << 23)  # SO_RCVBUFFORCE
    s.bind(('', 9)); s.listen(); total = 0
    while select.select([s], [], [], 20)[0]:
        total += len(s.recv(700000))
    print(total)
else:
    s.setsockopt(socket.SOL_SOCKET, 32, 1 << 23)  # SO_SNDBUFFORCE
    time.sleep(.0005); s.connect(('h0', 9)); time.sleep(.0005)
    s.sendto(bytes(2000000), ('h0', 9)); time.sleep(10)
END
cat > e.yaml <<END
topology: {mtu: 1500, fat_tree: {racks_per_pod: 2, hosts_per_rack: 1}}
host: {stack: linux, linux: {modules: [sctp]}}
programs: [{run: [/usr/bin/python3, p.py, "{index}"]}]
faults: [{link: tor0>h0, down: true, at: 1200us}]
measure: {goodput: all, interval: 1s}
stop: 100s
END
run out || { cat out.log; exit 2; }
python3 - <<'END'
import csv, sys
read = int(open('out/hosts/h0/stdout').read())
good = sum(int(r['bytes']) for r in csv.DictReader(open('out/goodput.csv')) if r['dst'] == '0')
print(f'the program read {read} bytes; goodput.csv has {good}')
sys.exit(2 if read else 1 if good != read else 0)
END
