#!/bin/bash
# One bit of committed/run changes in a complete run of a sweep, whose tables stay sound. After the sweep's command is given again, the means must be whole.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 damages a manifest instead.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'cd /; rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D" || exit 2
cat > x/e.yaml <<'END'
stop: 20ms
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 1}}
programs: [{run: [echo, hello]}]
END
sweep() { timeout 100 "$S" sweep x/e.yaml --vary seed=1,2,3 -o out --local 1 --threads 1 > sweep.log 2>&1; }
statuses() { python3 -c 'import csv; print(*[row["status"] for row in csv.DictReader(open("out/sweep.csv"))])'; }
sweep || { cat sweep.log; exit 2; }
file=out/seed=1/committed/run; [ "$CONTROL" = 1 ] && file=out/seed=1/committed/000000.manifest
python3 -c 'import sys; f = open(sys.argv[1], "r+b"); at = len(f.read()) // 2; f.seek(at); b = f.read(1)[0]; f.seek(at); f.write(bytes([b ^ 1]))' "$file" || exit 2
for again in 1 2 3 4; do
  sweep; echo "start $again exits with $?: $(statuses). $(grep -m 1 'aborted:' sweep.log | cut -c1-300)"
  [ "$(statuses)" = "complete complete complete" ] && exit 0
done
echo "seed 1 is still out of the table and the means after four starts"
exit 1
