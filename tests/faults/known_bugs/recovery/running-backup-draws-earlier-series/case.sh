#!/bin/bash
# A killed run is copied over the backup of one that logged a series. CONTROL=1 copies it into a new folder.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
. "$(dirname "$(realpath "$0")")/../../lib.sh" || exit 2
describe() { cat <<END
stop: 100s
dilation: 1
topology: {fat_tree: {pods: 1, racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: all, run: [sh, -c, "$1"]}]
END
}
mkdir x && describe 'echo 1000000001000,earlier,7 >series.csv' >x/first.yaml && describe 'sleep 100' >x/second.yaml
"$S" run x/first.yaml -o backup --threads 1 >first.log 2>&1 || unfit "first run"
start head "$S" run x/second.yaml -o out --threads 1 --epoch 100ms
await has_commits out 3 && await test -e out/summary.json && signal KILL head || unfit "second run"
[ "$CONTROL" = 1 ] && rm -r backup
mkdir -p backup && cp -a out/. backup
for each in out backup; do "$S" report $each -o $each.html --figures figures-$each >>report.log 2>&1 || unfit report; done
diff <(cd figures-out && find . | sort) <(cd figures-backup && find . | sort)
