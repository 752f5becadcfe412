#!/bin/bash
# A switch's own code leaves one packet in a held queue, and the idle run goes on to `stop` at 2 s. Measuring that port must not take memory by the time.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 does not hold the queue.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cat > gate.c <<END
#include "slowlight_switch.h"
static void start(const struct switch_device* s) { $([ "$CONTROL" = 1 ] || echo 'switch_hold(0, 0);') }
const struct switch_hooks hooks = {.start = start};
END
cat > e.yaml <<'END'
stop: 2s
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
switch: {own: {code: gate.c}}
measure: {ports: tor0>h0, interval: 1us}
programs:
  - {hosts: 0, run: [/bin/sleep, "10"]}
  - {hosts: 1, run: [/bin/bash, -c, "echo > /dev/udp/198.18.0.1/9"]}
END
python3 - "$S" <<'END'
import resource, subprocess, sys
if subprocess.run(["timeout", "200", sys.argv[1], "run", "e.yaml", "-o", "../out", "--threads", "1"]).returncode: sys.exit(2)
peak = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1000
print(f"a run of one packet took {peak} MB; due: under 300")
sys.exit(peak >= 300)
END
