#!/bin/bash
# A script seeks traces/a under /usr/local, /usr and its project's root. CONTROL=1 tries the project alone.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../../lib.sh" || exit 2
mkdir -p p/x p/traces; echo 42 > p/traces/a
cat > p/x/job.sh <<END
root=\$(cd \$(dirname \$0)/..; pwd)
for at in $([ "$CONTROL" = 1 ] || echo /usr/local /usr) \$root; do
  [ -f \$at/traces/a ] && exec cat \$at/traces/a
done
echo default
END
cat > p/x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
show: [../traces]
programs: [{hosts: 0, run: [bash, /experiment/job.sh]}]
END
[ "$(bash "$D/p/x/job.sh")" = 42 ] || exit 2
timeout 25 "$S" run p/x/e.yaml -o out --threads 1 > run.log 2>&1
status=$? got=$(cat out/hosts/h0/stdout)
cat run.log; echo "exit $status; the script found $got; notes: $(field out unsupported_calls)"
[ $status = 0 ] && [ "$got" = 42 ] && exit 0
[ "$CONTROL" != 1 ] && [ $status = 1 ] && said run '\.\./traces'
