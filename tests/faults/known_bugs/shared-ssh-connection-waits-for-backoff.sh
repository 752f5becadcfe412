#!/bin/bash
# A machine is cut off for 3 s while it is sent the program, over a shared ssh connection. Routes with a long
# retransmission timeout stand in for the back-off of a long cut. CONTROL=1 shares no connection. Needs root.
S=$(realpath "$1") || exit 2
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -nm bash "$0" "$S"
PATH=$PATH:/usr/sbin:/sbin
work=$(mktemp -d)
trap 'exec 2>/dev/null; kill -9 $run; ssh -F client -O exit 10.7.0.1; kill -9 $(ip netns pids node); wait; rm -rf "$work"' EXIT
cd "$work" && mount -t tmpfs none /run && mkdir /run/sshd || exit 2
within() { local end=$((SECONDS + $1)); until eval "$2"; do [ $SECONDS -lt $end ] || return 1; sleep 0.05; done; }
ssh-keygen -q -t ed25519 -N '' -f host && ssh-keygen -q -t ed25519 -N '' -f user || exit 2
printf 'IdentityFile %s\nStrictHostKeyChecking no\nUserKnownHostsFile /dev/null\nLogLevel ERROR\n' "$work/user" >client
[ -n "$CONTROL" ] || printf 'ControlMaster auto\nControlPath %s/%%h\nControlPersist 10\n' "$work" >>client
printf 'HostKey %s\nAuthorizedKeysFile %s\nPidFile none\nStrictModes no\nUsePAM no\nSetEnv TMPDIR=%s\n' \
  "$work/host" "$work/user.pub" "$work" >server
ip link set lo up && ip link add lan address 02:00:00:00:00:64 up type bridge && ip addr add 10.7.0.100/24 dev lan &&
  ip netns add node && ip link add port master lan up type veth peer eth0 address 02:00:00:00:00:01 netns node &&
  ip -n node addr add 10.7.0.1/24 dev eth0 && ip -n node link set eth0 up && ip -n node link set lo up || exit 2
ip neigh replace 10.7.0.1 dev lan nud permanent lladdr 02:00:00:00:00:01 &&
  ip -n node neigh replace 10.7.0.100 dev eth0 nud permanent lladdr 02:00:00:00:00:64 &&
  ip route add 10.7.0.1 dev lan rto_min 100s && ip -n node route add 10.7.0.100 dev eth0 rto_min 100s || exit 2
tc qdisc add dev port root tbf rate 20mbit burst 64k limit 16m || exit 2  # so that the cut finds the upload under way
ip netns exec node "$(command -v sshd)" -D -f "$work/server" -E "$work/sshd.log" &
within 60 'ip netns exec node ss -Hltn | grep -q :22' || exit 2
ssh -F client 10.7.0.1 true >/dev/null 2>&1 </dev/null || exit 2  # which leaves that connection open
cat >e.yaml <<'Y'
programs: [{run: [echo]}]
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
Y
echo "10.7.0.1 --state $work/state --threads 1" >machines
"$S" run e.yaml -o out --machines machines --ssh "ssh -F $work/client" >log 2>&1 & run=$!
within 60 '[ $(ip netns exec node cat /sys/class/net/eth0/statistics/rx_bytes) -gt 3000000 ]' || { cat log; exit 2; }
# Packets go to an address that is nobody's, so their senders are not told of the loss.
ip -n node link set eth0 address 02:00:00:00:00:02; tc qdisc del dev port root; sleep 3
ip -n node link set eth0 address 02:00:00:00:00:01
ip -n node neigh replace 10.7.0.100 dev eth0 nud permanent lladdr 02:00:00:00:00:64
within 42 'grep -q ^Complete log'; verdict=$?
tail -n 2 log | cut -c1-150
exit $verdict
