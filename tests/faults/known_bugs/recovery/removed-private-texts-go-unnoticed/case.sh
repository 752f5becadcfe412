#!/bin/bash
# The flow file has mode 600, and committed/answers, which holds its text, is removed from the complete folder. `verify` must miss it,
# unless the folder can still be run again. With CONTROL=1 the flow file has mode 644.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
mkdir x && cat >x/e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {file: flows.csv}
END
printf 'src,dst,bytes,start_ns\n0,1,5000,0\n' >x/flows.csv
[ "$CONTROL" = 1 ] || chmod 600 x/flows.csv
timeout 50 "$S" run x/e.yaml -o out --threads 1 >run.log 2>&1 && rm x/flows.csv out/committed/answers || unfit "the run"
"$S" verify out >verify.log 2>&1; verify=$?
timeout 50 "$S" run out/experiment.yaml -o again --set seed=2 --threads 1 >again.log 2>&1; status=$?
echo "verify exits with $verify, and running it again with $status: $(head -n 1 again.log)"
[ $verify != 0 ] || [ $status = 0 ]
