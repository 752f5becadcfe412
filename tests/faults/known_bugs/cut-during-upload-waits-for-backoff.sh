#!/bin/bash
# A machine is cut off while it is sent the program. It takes up to two minutes. CONTROL=1 makes the same cut once the worker has joined. Needs root.
S=$(realpath "$1") || exit 2
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -nm bash "$0" "$S"
# Copies of the disks of other tests would keep those from being unmounted for as long as this lasts.
findmnt -rno TARGET | grep /pytest- | xargs -r umount -i -c --lazy 2>/dev/null
PATH=$PATH:/usr/sbin:/sbin
work=$(mktemp -d) pids=
trap 'kill $pids 2>/dev/null; for n in 1 2; do kill -9 $(ip netns pids node$n) 2>/dev/null; done; rm -rf "$work"' EXIT
cd "$work" && mount -t tmpfs none /run && mkdir /run/sshd || exit 2
ssh-keygen -q -t ed25519 -N '' -f host && ssh-keygen -q -t ed25519 -N '' -f user || exit 2
printf 'IdentityFile %s\nStrictHostKeyChecking no\nUserKnownHostsFile /dev/null\nLogLevel ERROR\n' "$work/user" >client
printf 'HostKey %s\nAuthorizedKeysFile %s\nPidFile none\nStrictModes no\nUsePAM no\nSetEnv TMPDIR=%s\n' \
  "$work/host" "$work/user.pub" "$work" >server
ip link set lo up && ip link add lan type bridge && ip link set lan up && ip addr add 10.7.0.100/24 dev lan || exit 2
for n in 1 2; do
  ip netns add node$n && ip link add port$n master lan up type veth peer eth0 netns node$n &&
    ip -n node$n addr add 10.7.0.$n/24 dev eth0 && ip -n node$n link set eth0 up && ip -n node$n link set lo up || exit 2
  ip netns exec node$n "$(command -v sshd)" -D -f "$work/server" -E "$work/sshd$n.log" &
  pids="$pids $!"
done
for try in $(seq 30); do ssh -F client -n 10.7.0.1 true && ssh -F client -n 10.7.0.2 true && break; sleep 0.2; done 2>/dev/null
[ "$try" -lt 30 ] || exit 2
within() { local end=$((SECONDS + $1)); until eval "$2"; do [ $SECONDS -lt $end ] || return 1; sleep 0.05; done; }
field() { sed -n "s/^  \"$1\": \"\?\([^\",]*\).*/\1/p" out/summary.json 2>/dev/null; }
committed() { local ns=$(field virtual_ns); echo ${ns:-0}; }
cat > e.yaml <<'Y'
stop: 200ms
dilation: 1500
topology: {fat_tree: {pods: 4, racks_per_pod: 2, hosts_per_rack: 2}}
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic: {sizes: websearch, load: 0.05, duration: 198ms}
Y
for n in 1 2; do echo "10.7.0.$n --state $work/state$n --threads 1"; done > machines
ssh="ssh -F $work/client"
tc qdisc add dev port2 root tbf rate 40mbit burst 64k latency 50ms || exit 2  # so that the cut finds the upload under way
# As behind a router: no packet waits for ARP, to be sent as the cut ends.
ip neigh replace 10.7.0.2 dev lan nud permanent lladdr $(ip -n node2 -br link show eth0 | awk '{print $3}') || exit 2
timeout 150 "$S" run e.yaml -o out --machines machines --ssh "$ssh" --workers 2 > log 2>&1 & pids="$pids $!"
within 20 '[ $(ip netns exec node2 cat /sys/class/net/eth0/statistics/rx_bytes) -gt 3000000 ]' || exit 2
[ -z "$CONTROL" ] || within 30 '[ $(committed) -gt 0 ]' || exit 2
ip link set port2 nomaster; tc qdisc del dev port2 root; sleep 56
# The cut ends when TCP's next try is half a minute or more away, as it is for much of the time by now.
within 30 'ss -Htno dst 10.7.0.2 | grep -qE "timer:.(on|persist),([0-9]min|[3-5][0-9]sec)"'; ip link set port2 master lan; healed=$SECONDS
back='[ $(committed) -gt 0 ]'; [ -n "$CONTROL" ] && back='grep -q "a worker has joined" log'
within 25 "$back"; verdict=$?
tail -n 2 log | cut -c1-150; echo "$((SECONDS - healed)) s after the cut healed, $(committed) ns are committed"; exit $verdict
