#!/bin/sh
# Usage, as root: make.sh SLOWLIGHT
# Makes folders.tar.zst with a Slowlight of model 7 (commit 0efd1d1c). It holds a stopped run of a GOAL schedule,
# of which later readers make other flows.
set -e
[ "$INSIDE" ] || INSIDE=1 exec unshare -mun "$0" "$@"
slowlight=$(realpath "$1") here=$(dirname "$(realpath "$0")")
mount -t tmpfs none /mnt && cd /mnt && hostname lab && ip link set lo up
touch empty && mount --bind empty /etc/ld.so.cache
mkdir x folders
echo 'void _start(void) { for (;;) __asm__ volatile("mov $34, %%eax; syscall" ::: "rax", "rcx", "r11"); }' |
  cc -Os -s -static -nostdlib -x c - -o x/pauses
{
  echo "num_ranks 64\nrank 0 {\nc0: calc 0"
  for i in $(seq 63); do
    echo "r$i: recv 100b from $i tag 0\nc$i: calc 1000\nr$i requires c$((i - 1))\nc$i requires r$i"
  done
  echo "s: send 77b to 1 tag 0\ns requires c63\n}"
  echo "rank 1 {\nsend 100b to 0 tag 0\nrecv 77b from 0 tag 0\n}"
  for i in $(seq 2 63); do echo "rank $i {\nsend 100b to 0 tag 0\n}"; done
} >x/t.goal
cat >x/e.yaml <<END
stop: 100s
dilation: 1
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 64}}
programs: [{hosts: 0, run: [./pauses], start: 90s}]
traffic: {file: t.goal}
END
"$slowlight" run x/e.yaml -o folders/stopped --state state --threads 1 --epoch 200ms &
until [ -e folders/stopped/committed/000001.manifest ]; do kill -0 $!; sleep 0.05; done
kill $! && wait $! || true
tar -C folders -c stopped | zstd -19 >"$here/folders.tar.zst"
