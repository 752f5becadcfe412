#!/bin/bash
# A run whose program writes a file in /run is run again from its folder. CONTROL=1 writes in the working folder.
slowlight=$(realpath "$1") || exit 2
work=$(mktemp -d) && mkdir "$work/project" && cd "$work" || exit 2
trap 'cd /; rm -rf "$work"' EXIT
[ "$CONTROL" ] && file=scratch-file || file=/run/scratch-file
cat >project/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{run: [sh, -c, 'echo a >$file']}]
END
{ "$slowlight" run project/e.yaml -o first && "$slowlight" run first/experiment.yaml -o again; } >log 2>&1 || { cat log; exit 2; }
kinds() { grep -h "\"$1\"" {first,again}/summary.json | sort -u | wc -l; }
diff {first,again}/identity.json
echo "The run and its repeat have $(kinds digest) digest and $(kinds identity) identities. Due: one of each."
[ "$(kinds identity)" = 1 ]
