#!/bin/bash
# A folder of be98bc9b (whose program BE98 names) is run again with a --set that makes its Python script sum a wildcard beside itself. In the control today's build makes the first run. A stop by name passes.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$0")/../../lib.sh"
FIRST=$BE98; [ "$CONTROL" = 1 ] && FIRST=$S
mkdir x tools && for i in 1 2 3; do echo ${i}0 >tools/$i.txt; done && cat >x/e.yaml <<END
stop: 1s
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 1}}
show: [../tools/1.txt]
vars: {mode: idle}
programs: [{run: [python3, ../tools/main.py, "{mode}"]}]
END
printf 'import glob, sys\nif sys.argv[1] == "sum": print(sum(int(open(f).read()) for f in glob.glob("../tools/*.txt")))\n' >tools/main.py
export PATH=/usr/bin:/bin
"$FIRST" run x/e.yaml -o first >first.log 2>&1 || unfit "the first run failed"
"$S" run first/experiment.yaml --set vars.mode=sum -o again >again.log 2>&1 || { grep aborted: again.log; exit 0; }
echo "the sum is $(cat again/hosts/h0/stdout), and natively 60"
[ "$(cat again/hosts/h0/stdout)" = 60 ]
