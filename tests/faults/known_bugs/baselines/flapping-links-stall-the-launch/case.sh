#!/bin/bash
# With links that flap at random in the 4,096-host tree, a run of 96 us spends long at time zero. With CONTROL=1 `tcp` plays both runs.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
printf 'src,dst,bytes,start_ns\n0,1000,1000000,0\n' > f.csv
play() {  # OUT PLAYER SECONDS
  cat > e.yaml <<END
topology: {fat_tree: {pods: 16, racks_per_pod: 16, hosts_per_rack: 16}}
faults: [{links: fabric, share: 5%, down: true, every: 10ms, for: 1ms, timing: random}]
programs: [{hosts: [0, 1000], run: [$2, "{index}", "{flows}"]}]
traffic: {file: f.csv}
stop: 200ms
END
  timeout -k 2 "$3" "$S" run e.yaml -o "../$1" > ../log 2>&1
}
play a tcp 100 || { cat ../log; exit 2; }
usual=$SECONDS limit=$((4 * SECONDS + 8))
play b "$([ "$CONTROL" = 1 ] && echo tcp || echo transport)" $limit
case $? in
  0) echo "tcp took $usual s, and the second run $((SECONDS - usual)) s" ;;
  124 | 137) echo "tcp took $usual s; transport had not ended after $limit s"; exit 1 ;;
  *) cat ../log; exit 2 ;;
esac
