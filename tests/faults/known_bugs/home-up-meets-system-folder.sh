#!/bin/bash
# $HOME/../lib leads to the system's /lib, and not to the shown ../lib.
# Usage: bash case.sh PATH/TO/slowlight. Exits with 1 if the fault shows, 0 if not, 2 if the set-up failed.
S=$(realpath "$1") && T=$(mktemp -d) || exit 2
trap 'rm -rf "$T"' EXIT
mkdir -p "$T/project/exp" && cd "$T/project/exp" && mkdir ../lib || exit 2
echo 42 >../lib/rate
echo 'cd $HOME/../lib && cat rate || echo none' >job
cat >e.yaml <<END
topology: {fat_tree: {pods: 2, racks_per_pod: 1, hosts_per_rack: 1}}
show: [../lib]
programs: [{hosts: 0, run: [sh, job]}]
END
"$S" run e.yaml -o "$T/out" --threads 1 || exit 2
echo "h0 printed $(cat "$T/out/hosts/h0/stdout")"
[ "$(cat "$T/out/hosts/h0/stdout")" = 42 ]
