#!/bin/bash
# fabric.md says that `{}` turns a feature on with its defaults. `ecn: {}` must then run, or the manual must except it.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 gives `trim: {}`.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D" || exit 2
cat > x/e.yaml <<END
topology: {graph: {hosts: 2, switches: [s], links: [[[0, 1], s]]}}
programs: [{run: [tcp, "{index}", "{flows}"]}]
traffic: {permutation: {size: 10kB}}
switch: {$([ "$CONTROL" = 1 ] && echo trim || echo ecn): {}}
END
timeout 100 "$S" run x/e.yaml -o out --threads 1 > log 2>&1 && { echo "it runs"; exit 0; }
tr '\n' ' ' < log; echo
grep -q 'switch.ecn.min is missing' log && exit 1 || exit 2
