#!/bin/bash
# One round of the laboratory's second sitting.
L="/usr/bin/python3 ../candidate/bench/lab.py"
n=$(cat round 2>/dev/null || echo 0); echo $((n + 1)) >round
if ! test -f bench/lab2.sh; then exec $L reference-10ms 70923 R1 R2; fi
$L reference-10ms 70923 N1:+ N2:+q
if test $n != 0; then $L reference-10ms 70923 $(for s in 0 1 2 3 4; do echo V$s:VARIANTS=5,SHIFT=$s,+q; done); fi
if test $n = 0; then $L training 70923 T:+,+c,VARIANTS=6; fi
two="--local=2,--threads=4,--no-rebalance,--checkpoint-every=1h,--set=topology.fat_tree.pods=2,--set=traffic.duration=2ms,--set=stop=2ms,--set=sync=causal"
if test $n != 0; then $L reference-10ms 70923 calm:THIEF=0,$two never:THIEF=1,TRADE=2,$two spare0:THIEF=1,SPARE=1,TRADE=2,$two trades:THIEF=1,$two | sed 's/ v0[^ ]*//; s/ \(host\|switch\|stall\|runs\|move\|regr\|vms\|vain\|help\)[0-9.]*//g'; fi
