#!/bin/bash
# A sweep of four runs that read 8 MB is run again from its folder. CONTROL=1 runs its pack instead.
slowlight=$(realpath "$1") || exit 2
work=$(mktemp -d) && mkdir "$work/project" && cd "$work" || exit 2
trap 'cd /; rm -rf "$work"' EXIT
head -c 8000000 /dev/urandom >project/data
cat >project/e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: 0, run: [cksum, data]}]
END
{ "$slowlight" sweep project/e.yaml -o first --vary seed=1..4 && "$slowlight" pack first -o artifact; } >log 2>&1 || { cat log; exit 2; }
[ "$CONTROL" ] && from=artifact || from=first
"$slowlight" sweep $from -o again >log 2>&1 || { cat log; exit 2; }
copies() { find "$1" -size 8000000c -printf '%i\n' | sort -u | wc -l; }
echo "The sweep holds $(copies first) copy of the input, and its repeat $(copies again)."
[ "$(copies again)" = 1 ]
