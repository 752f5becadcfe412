#!/bin/bash
# Three machines run two pods, so one sits out. Its links to the other two are cut, and it still hears the coordinator. No clock may move while `status` says frozen.
# Usage: bash case.sh PATH/TO/slowlight, as root and with nft. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 cuts off one that has a partition.
[ "$INSIDE" ] || INSIDE=1 exec unshare --net --pid --mount-proc --kill-child bash "$0" "$@"
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'kill -9 $all; wait 2>/dev/null; rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D" || exit 2
cat > x/e.yaml <<'END'
stop: 100s
sync: causal
dilation: 1000
topology: {fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 2}}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {sizes: websearch, load: 0.1, duration: 1s}
END
export SLOWLIGHT_TOKEN=$(head -c 32 /dev/urandom | base64)
ip link set lo up && ip link add br0 type bridge && ip addr add 10.9.0.100/24 dev br0 && ip link set br0 up || exit 2
for i in 1 2 3; do
  unshare --net --uts sh -c 'hostname machine$0; : >ready$0; until ip link set e0 up; do sleep .05; done; ip link set lo up; ip addr add 10.9.0.$0/24 dev e0; exec "$@"' \
    $i "$S" worker --join 10.9.0.100:7000 --state state$i --threads 1 >worker$i 2>&1 & all+=" $!"
  until [ -e ready$i ]; do kill -0 $! || exit 2; sleep .02; done
  ip link add v$i type veth peer name e0 netns $! && ip link set v$i master br0 up || exit 2
done
"$S" run x/e.yaml -o out --listen 10.9.0.100:7000 --workers 3 --epoch 10h --failure-timeout 60s >log 2>&1 & all+=" $!"
timeout 50 python3 - "$S" <<'END'
import json, os, subprocess, sys, time
def status():
    return json.loads(subprocess.run([sys.argv[1], "status", "out", "--json"], capture_output=True, text=True).stdout or "{}")
def clocks(answer):
    return [each["clock_ns"] or 0 for each in answer.get("partitions", [])]
while (now := status()).get("state") != "running" or max(clocks(now), default=0) < 200000:
    time.sleep(0.1)
idle = clocks(now).index(0)
victim = now["partitions"][(idle + 1) % 3 if os.environ.get("CONTROL") else idle]["pid"]
subprocess.run(["nsenter", "-t", str(victim), "-n", "nft", "-f", "-"], text=True, check=True, input="""table ip t {
  chain i { type filter hook input priority 0; ip saddr 10.9.0.1-10.9.0.3 drop; }
  chain o { type filter hook output priority 0; ip daddr 10.9.0.1-10.9.0.3 drop; }
}""")
frozen, end = [], time.time() + 15
while len(frozen) < 6 and time.time() < end:
    if (now := status())["state"] == "frozen":
        frozen.append(max(clocks(now)))
    time.sleep(0.4)
gain = frozen[-1] - frozen[0] if frozen else 0
print(f"over {len(frozen)} answers that said 'frozen', the clocks gained {gain} ns; due: at most the bound of 32000")
sys.exit(3 if gain > 32000 else 0)
END
case $? in 0) exit 0 ;; 3) exit 1 ;; *) tail log; exit 2 ;; esac
