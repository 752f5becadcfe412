#!/bin/sh
# Usage, as root: make.sh SLOWLIGHT
# Makes folders.tar.zst with a Slowlight of model 7 (commit 0efd1d1c). It holds two runs whose loads later models
# count otherwise: `apart` has collectives that start apart and wait for nothing, and `replies` has replies.
set -e
[ "$INSIDE" ] || INSIDE=1 exec unshare -mun "$0" "$@"
slowlight=$(realpath "$1") here=$(dirname "$(realpath "$0")")
mount -t tmpfs none /mnt && cd /mnt && hostname lab && ip link set lo up
touch empty && mount --bind empty /etc/ld.so.cache
mkdir x folders
cc -Os -s -static -nostdlib -fno-stack-protector -fno-asynchronous-unwind-tables -o x/lab "$here/../model_1/lab.c"
cat >x/e.yaml <<END
stop: 5ms
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 4}, mtu: 9000, latency: 20us}
host: {uptime: 0s}
programs: [{run: [./lab, flows, "{index}", "{flows}"]}]
variants:
  apart: {traffic: {all_gather: [{size: 4kB, hosts: 0-1}, {size: 4kB, hosts: 2-3, start: 300us}]}}
  replies: {traffic: {request_reply: {request: 1kB, reply: 4kB, load: 0.02}, duration: 100us}}
END
for name in apart replies; do
  "$slowlight" run x/e.yaml --set variant=$name -o folders/$name --threads 1
done
tar -C folders -c apart replies | zstd -19 >"$here/folders.tar.zst"
