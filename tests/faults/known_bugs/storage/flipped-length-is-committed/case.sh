#!/bin/bash
# One bit of a packet's length flips in the worker's memory, while it is on a link. CONTROL=1 only pauses the worker.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cat >x/e.yaml <<'END'
stop: 5s
dilation: 3
trace: {packets: all}
topology: {fat_tree: {pods: 1, racks_per_pod: 1, hosts_per_rack: 2}, latency: 1s}
programs: [{hosts: 0, run: [bash, -c, "echo hello >/dev/udp/h1/9"]}, {hosts: 1, run: [sleep, "2.5"]}]
END
"$S" run x/e.yaml -o calm --set dilation=auto >calm.log 2>&1 || unfit "calm run"
arrival=$(zstdcat calm/trace.csv.zst | awk -F, '$2 == "arrive" { print $1; exit }')
start head "$S" run x/e.yaml -o out --threads 1 --epoch 50ms
await has_commits out 5 || unfit "no commits"
"$S" status out --json | python3 -c '
import json, os, struct, sys
pid, found = json.load(sys.stdin)["partitions"][0]["pid"], 0
time = struct.pack("<Q", int(sys.argv[1]))
os.kill(pid, 19)
with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
    for words in map(str.split, open(f"/proc/{pid}/smaps").readlines()):
        if "-" in words[0]: mode, (start, end) = words[1], (int(edge, 16) for edge in words[0].split("-"))
        elif words[0] == "Rss:" and int(words[1]) and mode == "rw-p":
            memory.seek(start); content, at = memory.read(min(end - start, 64 << 20)), -1
            while (at := content.find(time, at + 1)) >= 0:
                if content[at + 14:at + 16] != b"\x22\0": continue  # Packet::bytes
                found += 1; memory.seek(start + at + 14)
                if os.environ.get("CONTROL") != "1": memory.write(b"\x62")
os.kill(pid, 18)
sys.exit(not found)' "$arrival" || unfit "the packet was not found"
reap head; zstdcat out/trace.csv.zst | head -n 3
"$S" verify out >verify.log; verified=$?
echo "$(field out status), verify exits with $verified, and the digest is $(field out digest) for $(field calm digest)"
[ "$(field out status)" != complete ] || [ "$(field out digest)" = "$(field calm digest)" ]
