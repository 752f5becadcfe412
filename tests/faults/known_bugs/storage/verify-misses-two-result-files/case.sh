#!/bin/bash
# partitions.csv and identity.json are cut short after the run. CONTROL=1 cuts epochs.csv and counters.csv.
slowlight=$(realpath "$1") || exit 2
work=$(mktemp -d) && mkdir "$work/project" && cd "$work" || exit 2
trap 'cd /; rm -rf "$work"' EXIT
cat >project/e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 2}}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {sizes: 20kB, load: 0.2, duration: 200us}
END
"$slowlight" run project/e.yaml -o out >log 2>&1 || { cat log; exit 2; }
[ "$CONTROL" ] && files="epochs.csv counters.csv" || files="partitions.csv identity.json"
missed=
for file in $files; do
  rm -rf copy && cp -a out copy && truncate -s -40 copy/$file || exit 2
  "$slowlight" verify copy >log 2>&1 && missed+=" $file"
done
echo "verify passes a folder with damage in:${missed:- none}"
[ -z "$missed" ]
