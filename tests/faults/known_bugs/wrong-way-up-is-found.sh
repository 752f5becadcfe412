#!/bin/bash
# ../../traces does not exist, but leads to the shown ../traces.
# Usage: bash wrong-way-up-is-found.sh PATH/TO/slowlight. Exits with 1 if the fault shows, 0 if not, 2 if the set-up failed.
set -u
S=$(realpath "$1") && T=$(mktemp -d) || exit 2
trap 'rm -rf "$T"' EXIT
mkdir -p "$T/project/exp" && cd "$T/project/exp" && mkdir ../traces || exit 2
echo 42 >../traces/rate
echo 'cd ../../traces && cat rate || echo none' >job
cat >e.yaml <<END
topology: {fat_tree: {pods: 2, racks_per_pod: 1, hosts_per_rack: 1}}
show: [../traces]
programs: [{hosts: 0, run: [sh, job]}]
END
"$S" run e.yaml -o "$T/out" --threads 1 || exit 2
native=$(sh job 2>/dev/null)
echo "h0 printed $(cat "$T/out/hosts/h0/stdout"), natively $native"
[ "$(cat "$T/out/hosts/h0/stdout")" = "$native" ]
