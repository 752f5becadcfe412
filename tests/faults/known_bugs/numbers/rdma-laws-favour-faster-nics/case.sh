#!/bin/bash
# Senders of 25, 25 and 400 Gb/s share a link of 50 under `dcqcn` for 400 ms. Each must get 0.5 to 1.5 times its fair share.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 gives all the same increases.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
EQUAL=()
[ "$CONTROL" = 1 ] && EQUAL=(--set 'host.rdma.parameters={additive_increase: 20Mbps, hyper_increase: 200Mbps, min_rate: 100Mbps}')
TMPDIR=$D PYTHONDONTWRITEBYTECODE=1 timeout 500 "$(dirname "$0")/../../../../../bench/baseline_shares.py" rdma-dcqcn --build "$(dirname "$S")" \
  --seed 7 --draws 1 --stop-ms 400 "${EQUAL[@]}" --patterns > "$D/table"
IFS=, read -r _ _ least most _ verdict < <(tail -n +2 "$D/table" | tr -d '\r') || exit 2
echo "the shares were from $least to $most; due: from 0.5 to 1.5"
[ "$verdict" = right ]
