#!/bin/bash
# At the final SIGTERM a Python program polls its socket for 2 s, reports and exits. That must cost about what 0.05 s does, whose 5 million polls are exact. CONTROL=1 polls for 0.05 s twice.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh"
mkdir x || exit 2
cat > x/drain.py <<'END'
import signal, socket, sys, time
got = []
signal.signal(signal.SIGTERM, lambda *_: got.append(1))
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
s.setblocking(False)
while not got: time.sleep(.001)
end = time.time() + float(sys.argv[1])
while time.time() < end:
    try: s.recv(9)
    except BlockingIOError: pass
print("report")
END
drain() {
  printf 'stop: 5ms\ntopology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}\nprograms: [{hosts: 0, run: [/usr/bin/python3, drain.py, %s]}]\n' "$1" > x/e.yaml
  rm -rf out; timeout -k 1 "$2" "$S" run x/e.yaml -o out --threads 1 > run.log 2>&1 && grep report out/hosts/h0/stdout
}
SECONDS=0; drain 0.05 100 || unfit "the short one failed"
limit=$((SECONDS * 2 + 5))
drain "$([ "$CONTROL" = 1 ] && echo 0.05 || echo 2)" $limit || { echo "not done after $limit s"; exit 1; }
