#!/bin/bash
# A link is slowed to 10 Mb/s from 1 ms until 1.1 ms, and one packet starts on it in that time. A flow that begins at 2 ms must find the link free.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails. CONTROL=1 sends the first flow before the fault.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D" || exit 2
cat > x/e.yaml <<'END'
stop: 1s
topology: {graph: {hosts: 3, switches: [s], links: [[[0, 1, 2], s]]}}
programs: [{run: [tcp, "{index}", "{flows}"]}]
traffic: {file: flows.csv}
faults: [{link: s>h2, rate: 10Mbps, at: 1ms, until: 1100us}]
END
printf 'src,dst,bytes,start_ns\n0,2,4000,%d\n1,2,4000,2000000\n' $([ "$CONTROL" = 1 ] && echo 900000 || echo 1000000) > x/flows.csv
worst=0
for link in 's>h2' 'h0>s'; do  # a switch's port, and a NIC
  [ "$link" = 'h0>s' ] && sed -i 's/s>h2/h0>s/' x/e.yaml && sed -i 's/^1,2,/0,1,/' x/flows.csv
  rm -rf out; timeout 100 "$S" run x/e.yaml -o out --threads 1 > log 2>&1 || { cat log; exit 2; }
  fct=$(awk -F, '$6 == 2000000 {print $7}' out/flows.csv); [ -n "$fct" ] || exit 2
  echo "$link: a flow that starts 0.9 ms after the fault's end takes $fct ns, where under 20,000 are due"
  [ "$fct" -lt 20000 ] || worst=1
done
exit $worst
