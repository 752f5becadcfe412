#!/bin/bash
# A project with its own bin on the PATH moves between two starts of a sweep. CONTROL=1 names the program by its path.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$0")/../../lib.sh"
mkdir -p old/bin && cp /bin/echo old/bin/tool || exit 2
cat > old/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: 0, run: [$([ "$CONTROL" = 1 ] && echo ./bin/)tool]}]
END
sweep() { (cd "$1" && PATH=$PWD/bin:$PATH "$S" sweep e.yaml --vary "seed=$2" -o s) > "$1.log" 2>&1; }
sweep old 1 && mv old new || unfit "the first sweep"
sweep new 1,2 && exit 0
grep 'the place of' new.log && exit 1
unfit "the second sweep"
