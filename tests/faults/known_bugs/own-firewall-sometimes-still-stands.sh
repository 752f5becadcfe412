#!/bin/bash
# A worker's own firewall drops its long packets to the other worker, for good. Needs root.
S=$(realpath "$1") || exit 2
if [ -z "$IN_NS" ]; then unshare -n true || exit 2; IN_NS=1 exec unshare -n bash "$0" "$S"; fi
if [ -z "$ONE" ]; then  # it shows in about one cluster of twenty: give ROUNDS=16 to see it
  for round in $(seq "${ROUNDS:-1}"); do
    for c in $(seq 4); do ONE=$((c % 2 + 1)) unshare -n bash "$0" "$S" & P[$c]=$!; done
    for c in $(seq 4); do wait ${P[$c]}; codes+=$?; done
    case $codes in *1*) break ;; esac
  done
  echo "verdicts of the clusters (1: it still stands after 4 timeouts): $codes"; case $codes in *1*) exit 1 ;; *2*) exit 2 ;; esac; exit 0
fi
PATH=$PATH:/usr/sbin; D=$(mktemp -d); cd "$D" || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); wait; cd /; rm -rf "$D"' EXIT
export SLOWLIGHT_TOKEN=$(head -c 24 /dev/urandom | base64)
ip link set lo up && ip link add lan up type bridge && ip addr add 192.168.0.100/24 dev lan || exit 2
machine() {  # makes 192.168.0.$1
  unshare -n sleep 200 & NS[$1]=$!
  until [ "$(readlink /proc/${NS[$1]}/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; do sleep 0.02; done
  ip link add p$1 up master lan type veth peer name eth0 netns ${NS[$1]} &&
    nsenter -n -t ${NS[$1]} sh -ec "ip link set lo up; ip link set eth0 up; ip addr add 192.168.0.$1/24 dev eth0" || exit 2
}
within() { local end=$((SECONDS + $1)); until eval "$2"; do [ $SECONDS -lt $end ] || return 1; sleep 0.05; done; }
field() { sed -n "s/^  \"$1\": \"\?\([^\",]*\).*/\1/p" out/summary.json 2>/dev/null; }
committed() { local ns=$(field virtual_ns); echo ${ns:-0}; }
cat > e.yaml <<'Y'
stop: 60ms
dilation: 1500
topology: {fat_tree: {pods: 4, racks_per_pod: 2, hosts_per_rack: 2}}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {sizes: websearch, load: 0.2, duration: 58ms}
Y
"$S" run e.yaml -o out --listen 192.168.0.100:7000 --workers 2 --set traffic.load=0.7 --epoch 200ms --failure-timeout 4s 2> head.log &
for n in 1 2; do
  machine $n; nsenter -n -t ${NS[$n]} "$S" worker --join 192.168.0.100:7000 --threads 1 --state s$n 2> w$n.log &
  within 10 "grep -qs joined w$n.log" || exit 2
done
within 30 '[ $(committed) -gt 0 ]' || { cat head.log; exit 2; }
long='meta length > 600'
nsenter -n -t ${NS[$ONE]} nft "table ip t { chain o { type filter hook output priority 0; ip daddr 192.168.0.$((3 - ONE)) $long drop; }; }" || exit 2
began=$SECONDS; sleep 2; before=$(committed)
within ${WAIT:-14} '[ $(committed) -gt $before ] && [ "$(field recoveries)" != 0 ]'; verdict=$?
grep -v listening head.log | tail -n 4 | cut -c1-170; "$S" status out | head -3
echo "$((SECONDS - began)) s into the cut, at a timeout of 4 s: $(field recoveries) recoveries, $(($(committed) - before)) ns more committed"; exit $verdict
