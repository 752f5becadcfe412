#!/bin/bash
# A failed run's identity counts files that hosts read after the failure, as far as their placement let them run.
# Usage: bash case.sh PATH/TO/slowlight. Exits with 1 if the fault shows, 0 if not, 2 if the set-up failed.
set -u
S=$(realpath "${1:?usage: case.sh PATH/TO/slowlight}") || exit 2
if [ -z "${ISOLATED:-}" ] && unshare -n true 2>/dev/null; then
  ISOLATED=1 exec unshare -n bash -c 'ip link set lo up && exec bash "$@"' -- "$0" "$S"
fi
T=$(mktemp -d) && cd "$T" || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; cd /; rm -rf "$T"' EXIT
bad_setup() { echo "set-up failed: $*"; tail -n 5 "$T"/*.log 2>/dev/null; exit 2; }
field() { sed -n "s/^  \"$2\": \"\?\([^\",]*\).*/\1/p" "$1/summary.json" 2>/dev/null; }
mkdir x data; for i in 1 2 3 4 5 6 7; do echo $i >data/$i; done
# The others read their files 20 us after h0 fails.
at=0.00102
cat >x/e.yaml <<END
stop: 1s
topology: {fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 2}, rate: 100Gbps, latency: 2us}
show: [../data]
programs:
- {hosts: 1-7, run: [sh, -c, 'sleep $at; read a < /experiment/../data/{index}; echo \$a; sleep 1']}
- {hosts: 0, run: [sh, -c, 'sleep 0.001; exit 3']}
END
for n in 1 3; do
  timeout 25 "$S" run x/e.yaml -o out$n --local $n --threads 1 >run$n.log 2>&1
  [ -f out$n/crash/report.txt ] || bad_setup "the run on $n workers"
  echo "--local $n: ends at $(field out$n virtual_ns) ns, identity $(field out$n identity), $(grep -c 'content.*data' out$n/identity.json) data files listed as read"
done
[ "$(field out1 identity)" = "$(field out3 identity)" ]
