#!/bin/bash
# A program writes a file in its folder, and reads it by way of the project's root.
# Usage: bash case.sh PATH/TO/slowlight. Exits with 1 if the fault shows, 0 if not, 2 if the set-up failed. CONTROL=1 leaves the trigger out.
set -u
S=$(realpath "${1:?usage: case.sh PATH/TO/slowlight}") || exit 2
if [ -z "${ISOLATED:-}" ] && unshare -n true 2>/dev/null; then
  ISOLATED=1 exec unshare -n bash -c 'ip link set lo up && exec bash "$@"' -- "$0" "$S"
fi
T=$(mktemp -d) && cd "$T" || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; cd /; rm -rf "$T"' EXIT
bad_setup() { echo "set-up failed: $*"; tail -n 5 "$T"/*.log 2>/dev/null; exit 2; }
CONTROL=${CONTROL:-}
field() { sed -n "s/^  \"$2\": \"\?\([^\",]*\).*/\1/p" "$1/summary.json" 2>/dev/null; }
await() { for _ in $(seq 800); do eval "$1" && return 0; sleep 0.05; done; bad_setup "waited in vain for: $1"; }
sl() { timeout 60 "$S" "$@"; }
TOPO='topology: {fat_tree: {pods: 2, racks_per_pod: 1, hosts_per_rack: 1}}'

mkdir -p p/exp p/lib; echo stale >p/exp/state
place='root / "exp"'; [ -n "$CONTROL" ] && place=here
cat >p/exp/main.py <<END
import pathlib
here = pathlib.Path(__file__).resolve().parent
root = here.parent
open("state", "w").write("fresh")
print(($place / "state").read_text())
END
cat >p/exp/e.yaml <<END
$TOPO
show: [../lib]
programs: [{hosts: 0, run: [/usr/bin/python3, -B, main.py]}]
END
sl run p/exp/e.yaml -o out >run.log 2>&1; status=$?
native=$(cd p/exp && /usr/bin/python3 -B main.py); [ "$native" = fresh ] || bad_setup "the native run"
grep -iE 'warning|aborted' run.log
echo "exit $status, $(field out status); h0 printed '$(cat out/hosts/h0/stdout)', natively '$native'"
[ $status != 0 ] || [ "$(cat out/hosts/h0/stdout)" = "$native" ]
