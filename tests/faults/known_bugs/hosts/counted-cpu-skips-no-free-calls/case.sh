#!/bin/bash
# On a counted CPU whose calls are free, a program reads the clock for 5 ms. Nearly all of its rounds must be skipped.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 makes a call cost 1 ns.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cc -O2 -x c - -o spin <<'END' || exit 2
#include <time.h>
static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}
int main(void) {
  for (const long end = now() + 5000000; now() < end;) continue;
}
END
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {cpu: counted, call_cost: $([ "$CONTROL" = 1 ] && echo 1ns || echo 0)}
programs: [{hosts: 0, run: [./spin]}]
END
timeout 300 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
calls=$(python3 -c 'import json; print(sum(host["calls"] for host in json.load(open("../out/summary.json"))["polling"]))') || exit 2
echo "$calls calls were really made; due: a few thousand"
[ "$calls" -lt 100000 ]
