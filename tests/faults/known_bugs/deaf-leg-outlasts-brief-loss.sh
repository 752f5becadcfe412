#!/bin/bash
# One worker's long packets to the other are lost for 1 s, again and again. CONTROL=1 loses all its packets to it instead. Needs root.
CASE=$(realpath "$0")
S=$(realpath "$1") || exit 2
if [ -z "$IN_NS" ]; then unshare -n true || exit 2; IN_NS=1 exec unshare -n bash "$0" "$S"; fi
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
within() { local end=$((SECONDS + $1)); until eval "$2"; do [ $SECONDS -lt $end ] || return 1; sleep 0.02; done; }
field() { sed -n "s/^  \"$1\": \"\?\([^\",]*\).*/\1/p" out/summary.json 2>/dev/null; }
committed() { local ns=$(field virtual_ns); echo ${ns:-0}; }
cat > e.yaml <<'Y'
stop: 200ms
dilation: 600
topology: {fat_tree: {pods: 4, racks_per_pod: 2, hosts_per_rack: 2}}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {sizes: websearch, load: 0.8, duration: 198ms}
Y
"$S" run e.yaml -o out --listen 192.168.0.100:7000 --workers 2 --epoch 50ms 2> head.log &
for n in 1 2; do
  machine $n; nsenter -n -t ${NS[$n]} "$S" worker --join 192.168.0.100:7000 --threads 1 --state s$n 2> w$n.log &
  within 10 "grep -qs joined w$n.log" || exit 2
done
within 30 '[ $(committed) -gt 0 ]' || { cat head.log; exit 2; }
long='meta length > 600'; [ -n "$CONTROL" ] && long=
nsenter -n -t ${NS[1]} nft -f - <<N || exit 2
table ip t {
  set cut { type ipv4_addr; flags timeout; }
  chain o { type filter hook output priority 0; ip daddr @cut $long drop; }
}
N
late=0 end=$((SECONDS + 48))
while [ $late -lt 2 ] && [ $SECONDS -lt $end ]; do  # the kernel ends each cut
  nsenter -n -t ${NS[1]} nft add element ip t cut "{ 192.168.0.2 timeout ${MS:-1000}ms }" || exit 2
  sleep ${MS:-1000}e-3; before=$(committed); a=$(date +%s%3N); within 20 '[ $(committed) -gt $before ]' || exit 2
  took=$(($(date +%s%3N) - a)); all+=" $took"; [ $took -gt 1300 ] && late=$((late + 1)); sleep 0.$((RANDOM % 25 + 10))
done
echo "ms from each cut's end to the next commit:$all"; [ $late -lt 2 ]
