#!/bin/bash
# Two workers run, and a spare joins behind a link of 1 Mb/s. A worker is killed. The other holds the whole checkpoint, so the run must go on within 25 s.
# Usage: bash case.sh PATH/TO/slowlight, as root. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 leaves the spare's link fast.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D" || exit 2
cat > x/idle.c <<'END'
#include <sys/random.h>
#include <unistd.h>
static char memory[4 << 20];
int main(void) { for (int i = 0; i < sizeof memory; i += 256) getrandom(memory + i, 256, 0); for (;;) usleep(100000); }
END
cc -O2 -w -static -o x/idle x/idle.c || exit 2
cat > x/e.yaml <<'END'
stop: 1000s
dilation: 1
topology: {graph: {hosts: 4, switches: [s, t], links: [[[0, 1], s], [[2, 3], t], [s, t]]}, latency: 10ms}
programs: [{run: [./idle]}]
END
export SLOWLIGHT_TOKEN=0123456789abcdef0123456789abcdef
cat > case.py <<'END'
import os, re, subprocess, sys, time
S = sys.argv[1]
def read(path):
    try: return open(path).read()
    except OSError: return ""
def happens(condition, seconds):
    end = time.time() + seconds
    while not condition() and time.time() < end and run.poll() is None: time.sleep(.02)
    return condition()
def until(what, condition):
    if not happens(condition, 100): print(read("log"), "set-up failed:", what); sys.exit(2)
def sh(command): subprocess.run(command, shell=True, check=True)
def worker(name, *before):
    return subprocess.Popen([*before, S, *f"worker --join 192.168.9.1:7000 --threads 1 --state {os.getcwd()}/{name}".split()], stderr=open(name + ".log", "w"))
ends = lambda: [int(row.split(",")[2]) for row in read("out/epochs.csv").split("\n")[1:-1]]
far = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 500"], stdout=subprocess.PIPE); far.stdout.readline()
there = f"nsenter -n -t {far.pid}"
sh(f"ip link set lo up && ip link add near up type veth peer name far netns {far.pid} && ip addr add 192.168.9.1/24 dev near")
sh(f"{there} ip addr add 192.168.9.2/24 dev far && {there} ip link set far up")
if os.environ.get("CONTROL") != "1": sh("tc qdisc add dev near root tbf rate 1mbit burst 32k latency 100ms")
run = subprocess.Popen([S, *"run x/e.yaml -o out --listen 192.168.9.1:7000 --workers 2 --epoch 500ms --checkpoint-every 1s".split()], stderr=open("log", "w"))
workers = [worker("a"), worker("b")]
try:
    until("no commit", lambda: len(ends()) > 6)
    workers.append(worker("spare", *there.split()))
    until("the spare did not join", lambda: "joined" in read("spare.log"))
    joined = len(ends())
    until("no progress", lambda: len(ends()) >= joined + 4)
    workers[1].kill()
    until("no recovery", lambda: "restoring the checkpoint" in read("out/events.log"))
    goes_on = happens(lambda: "new progress" in read("out/events.log"), 25)
finally:
    for process in [run, far] + workers: process.kill(); process.wait()
print(read("out/events.log"))
print("the run goes on" if goes_on else "25 s after the loss the run still waits for the spare, where the other worker alone needs about one")
sys.exit(0 if goes_on else 1)
END
unshare -n python3 case.py "$S" 2> error; status=$?
[ -s error ] && { cat error; exit 2; }
exit $status
