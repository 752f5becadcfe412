#!/bin/bash
# Two reports of one nanosecond release two calcs. The job must take the same in either order of their rows.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 plays one order twice.
. "$(dirname "$0")/../../lib.sh"
mkdir x && cat >x/e.yaml <<'END'
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {file: t.goal}
faults: [{host: 0, pause: true, at: 90us, until: 200us}]
END
# Ranks 1 and 2 compute for $2 and $3 ns, so their messages reach rank 0 in its pause, in that order.
play() {
  cat >x/t.goal <<END
num_ranks 4
rank 0 {
l1: recv 100b from 1 tag 0
l2: recv 100b from 2 tag 0
l3: calc 1000
l3 requires l1
l4: calc 1000000
l4 requires l2
l5: send 100b to 3 tag 0 cpu 1
l5 requires l3
}
rank 1 {
l0: calc $2
l1: send 100b to 0 tag 0
l1 requires l0
}
rank 2 {
l0: calc $3
l1: send 100b to 0 tag 0
l1 requires l0
}
rank 3 {
l1: recv 100b from 0 tag 0
l2: calc 1000000
l2 requires l1
}
END
  "$S" run x/e.yaml -o "$1" --threads 1 >"$1.log" 2>&1 || unfit "$1"
  [ "$(awk -F, '$3 == 0 {print $6 + $7}' "$1/flows.csv" | uniq | wc -l)" = 1 ] || unfit "the reports are not tied"
}
us() { python3 -c 'import json,sys; print(json.load(open(sys.argv[1]+"/summary.json"))["jobs"][0]["completion_ns"] // 1000)' "$1"; }
play a 1000 5000
if [ "$CONTROL" = 1 ]; then play b 1000 5000; else play b 5000 1000; fi
echo "the job took $(us a) us in one order, and $(us b) in the other"
[ "$(us b)" -lt $(($(us a) + 100)) ]
