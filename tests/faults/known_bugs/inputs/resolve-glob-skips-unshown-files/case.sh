#!/bin/bash
# A Python script adds up the *.csv beside the one that its argument names, with pathlib's resolve() and glob.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 leaves resolve() out.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
mkdir ../data && for i in 1 2 3; do echo ${i}0 > ../data/$i.csv; done
list='pathlib.Path(sys.argv[1]).parent.resolve().glob("*.csv")'
[ "$CONTROL" = 1 ] && list='pathlib.Path(sys.argv[1]).parent.glob("*.csv")'
printf 'import glob, pathlib, sys\nprint(sum(int(open(p).read()) for p in %s))\n' "$list" > sum.py
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
programs: [{hosts: 0, run: [/usr/bin/python3, sum.py, ../data/1.csv]}]
END
due=$(/usr/bin/python3 sum.py ../data/1.csv) || exit 2
timeout 60 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1; status=$?
[ $status -le 1 ] || { cat ../log; exit 2; }
seen=$(cat ../out/hosts/h0/stdout 2> /dev/null)
echo "exit $status, and the sum is '$seen'; due: $due, or a run that stops and names the folder"
if [ $status = 0 ]; then [ "$seen" = "$due" ]; else grep -q 'listed ../data' ../log; fi
