#!/bin/bash
# Four machines have 225 MB each. After 3 s, 24 guests take 30 MB each, which four machines can hold and three cannot.
# The script plays the OOM killer of a container (memory.oom.group): it kills a machine that is over its memory whole, and starts its worker again 1.5 s later. The run must complete.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 gives --no-rebalance.
# EARLY=1: the guests grow after 0.2 s, and a worker is back after 0.3 s.
# Now and then all four start, which shows nothing. That is status 3 inside, and is tried up to three times.
if [ -z "$INSIDE" ]; then for try in 1 2 3; do INSIDE=1 bash "$0" "$@"; s=$?; [ $s = 3 ] && [ "$CONTROL" != 1 ] || break; done; exit $((s == 3 ? 0 : s)); fi
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D" || exit 2
cat > x/grow.c <<'END'
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
char* volatile table;
int main(void) {
  for (int i = 0; i < STEPS; ++i) usleep(100000);
  table = malloc(30 << 20);
  memset(table, 1, 30 << 20);
  for (int i = 0; i < 15; ++i) usleep(100000);
}
END
cc -DSTEPS=$([ "$EARLY" ] && echo 2 || echo 30) -O2 -static -o x/grow x/grow.c || exit 2
cat > x/e.yaml <<'END'
dilation: 1
topology: {fat_tree: {pods: 4, racks_per_pod: 2, hosts_per_rack: 3}, latency: 20ns}
host: {per_process: 1}
programs: [{run: [./grow]}]
END
export SLOWLIGHT_TOKEN=0123456789abcdef0123456789abcdef
timeout 115 python3 - "$S" $([ "$CONTROL" = 1 ] && echo --no-rebalance) <<'END'
import glob, json, os, re, subprocess, sys, time, uuid
S = sys.argv[1]
run = subprocess.Popen([S, *"run x/e.yaml -o out --listen 127.0.0.1:7000 --workers 4 --join-timeout 20s".split(), *sys.argv[2:]], stderr=open("log", "w"), stdout=subprocess.DEVNULL)
for i in range(4): open(f"boot{i}", "w").write(f"{uuid.uuid4()}\n")
def start(i):  # Its own boot id makes it a machine of its own.
    return subprocess.Popen(["unshare", "-m", "-u", "sh", "-c", f'hostname machine{i} && mount --bind boot{i} /proc/sys/kernel/random/boot_id && exec "$@"', "x",
                             S, *f"worker --join 127.0.0.1:7000 --threads 1 --state {os.getcwd()}/state{i}".split()], stderr=subprocess.DEVNULL)
workers, back = [start(i) for i in range(4)], {}
def read(path):
    try: return open(path).read()
    except OSError: return ""
def family(pid): return [p for f in glob.glob(f"/proc/{pid}/task/*/children") for c in read(f).split() for p in [int(c)] + family(c)]
def megabytes(pid): return int((re.search(r"RssAnon:\s*(\d+)", read(f"/proc/{pid}/status")) or [0, 0])[1]) >> 10
end = time.time() + 100
while run.poll() is None and time.time() < end:
    for i, worker in enumerate(workers):
        if i in back:
            if time.time() > back[i]: worker.wait(); workers[i] = start(i); del back[i]
        elif sum(map(megabytes, pids := family(worker.pid))) > 225:
            for pid in [worker.pid, *pids]:
                try: os.kill(pid, 9)
                except OSError: pass
            back[i] = time.time() + (.3 if os.environ.get("EARLY") else 1.5)
    time.sleep(.005)
for process in [run] + workers: process.kill(); process.wait()
if not os.path.exists("out/summary.json"): print(read("log"), "the run did not start"); sys.exit(2)
s = json.load(open("out/summary.json"))
print("".join(line[:150].rstrip() + "\n" for line in read("out/events.log").splitlines() if "cop" not in line and "progress" not in line))
print(f"the run is {s['status']} after {s['recoveries']} recoveries; complete is due")
sys.exit(1 if s["status"] != "complete" else 0 if "sit out" in read("out/events.log") else 3)
END
