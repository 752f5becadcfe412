#!/bin/bash
# One round of the laboratory's third sitting.
L="/usr/bin/python3 ../candidate/bench/lab.py"
n=$(cat round 2>/dev/null || echo 0); echo $((n + 1)) >round
if test $n != 2; then $L reference 33419 W:+; fi
$L reference-10ms 33419 A:+q B:+q
test -f bench/lab2.sh || exit 0
for i in 0 1 2 3 4 5 6 7; do taskset -c $((4 * i))-$((4 * i + 3)) $L reference-10ms 33419 c:+q,--set=topology.fat_tree.pods=2,--checkpoint-every=1h & done | cut -d' ' -f2,4,5 | sort -n | tr '\n' ';'
if test $n = 2; then $L reference-10ms 33419 N:+; $L training-25ms 33419 T:+; fi
