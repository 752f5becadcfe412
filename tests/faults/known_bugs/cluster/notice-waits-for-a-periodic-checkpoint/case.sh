#!/bin/bash
# A worker gets notice while its disk is full, so the move is put off. Room is then made. It must leave within 15 further epochs of 0.5 s.
# Usage: bash case.sh PATH/TO/slowlight, as root. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 makes the room before the notice.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" "$D/disk" && cd "$D" || exit 2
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
import os, subprocess, sys, time
S = sys.argv[1]
def read(path):
    try: return open(path).read()
    except OSError: return ""
def until(what, condition):
    end = time.time() + 100
    while not condition():
        if time.time() > end or run.poll() is not None: print(read("log"), "set-up failed:", what); sys.exit(2)
        time.sleep(.02)
def resize(size): subprocess.run(["mount", "-o", f"remount,size={size}", "disk"], check=True)
epochs = lambda: read("out/epochs.csv").count("\n")
subprocess.run("mount -t tmpfs -o size=1G none disk".split(), check=True)
run = subprocess.Popen([S, *"run x/e.yaml -o out --listen 127.0.0.1:7000 --workers 2 --epoch 500ms --checkpoint-every 600s".split()], stderr=open("log", "w"))
workers = [subprocess.Popen([S, *f"worker --join 127.0.0.1:7000 --threads 1 --state {os.getcwd()}/{state}".split()], stderr=subprocess.DEVNULL) for state in ("disk/state", "state")]
try:
    until("no commit", lambda: epochs() > 2)
    disk = os.statvfs("disk")
    resize((disk.f_blocks - disk.f_bfree) * disk.f_bsize + (2 << 20))  # room for its records, but not for a checkpoint
    if os.environ.get("CONTROL") == "1": resize("1G")
    workers[0].terminate()
    if os.environ.get("CONTROL") != "1": until("the move was not put off", lambda: "put off" in read("log"))
    resize("1G")
    before = epochs()
    until("no progress", lambda: workers[0].poll() is not None or epochs() > before + 15)
    status = workers[0].poll()
finally:
    for process in [run] + workers: process.kill(); process.wait()
print(read("out/events.log"))
print("the worker has left with", status) if status is not None else print("15 epochs after room was made, the worker that gave notice still works")
sys.exit(0 if status == 0 else 1)
END
unshare -m python3 case.py "$S"; status=$?
exit $((status > 1 ? 2 : status))
