#!/bin/bash
# Nothing is carried if no flow's byte arrives.
S=$(realpath "$1") && D=$(mktemp -d) && cd "$D" || exit 2
trap 'rm -rf "$D"' EXIT
printf 'src,dst,bytes,start_ns\n0,1,100000000,0\n' > f.csv
cat > noise.py <<'END'
import socket, sys, time
end = socket.socket(type=socket.SOCK_DGRAM)
end.bind(("", 7))
for _ in range(500):
    end.recv(9999) if sys.argv[1] == "1" else end.sendto(bytes(1400), ("h1", 7))
    time.sleep(1e-6)
END
cat > e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}}
programs: [{hosts: 1, run: [transport, "{index}", "{flows}"]}, {hosts: 1-2, run: [/usr/bin/python3, noise.py, "{index}"], expect: any}]
traffic: {file: f.csv}
stop: 2ms
END
timeout 300 "$S" run e.yaml -o out --state "$D/state" > log 2>&1 || { cat log; exit 2; }
python3 - <<'END'
import json, sys
carried = json.load(open('out/summary.json'))['flows']['carried_load']
print(f'no byte of the flow arrived, and the carried load is {carried}')
sys.exit(1 if carried else 0)
END
