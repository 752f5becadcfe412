#!/bin/sh
# Usage, as root: make.sh SLOWLIGHT
# Makes folders.tar.zst with a Slowlight of model 14 (commit be98bc9b). It is kept, since no later one can.
set -e
[ "$INSIDE" ] || INSIDE=1 exec unshare -mun "$0" "$@"
built=$(dirname "$(realpath "$1")") here=$(dirname "$(realpath "$0")")
mount -t tmpfs none /mnt && cd /mnt && hostname lab && ip link set lo up
touch empty && mount --bind empty /etc/ld.so.cache
mkdir -p x folders bin/guests
cp "$built/slowlight" bin && cp "$built/guests/rdma" "$built/guests/transport" bin/guests
export PATH=/mnt/bin:/usr/bin:/bin
small="-Os -s -static -nostdlib -fno-stack-protector -fno-asynchronous-unwind-tables"
cc $small -o x/lab "$here/../model_1/lab.c"

# Packets well below the MTU, and uplinks that are slower than the hosts' links.
cat >x/lab.yaml <<'END'
stop: 5ms
topology:
  {fat_tree: {racks_per_pod: 2, hosts_per_rack: 2, rack_uplinks: 4}, rate: {host: 100Gbps, aggregation: 25Gbps}, mtu: 9000}
host: {uptime: 0s}
programs: [{run: [./lab, flows, "{index}"]}]
traffic: {sizes: 8kB, load: 0.02, duration: 300us}
variants:
  sprayed: {switch: {routing: spray}, measure: {goodput: all}}
  private: {traffic: {file: private.csv}}
  faulty:
    faults:
      - {link: tor0<>agg0.1, rate: 5Gbps, at: 50us, until: 200us}
      - {link: tor0>h0, rate: 10Gbps, at: 100us}
END
printf 'src,dst,bytes,start_ns\n0,3,20480,1000\n2,1,30720,9000\n' >x/private.csv && chmod 600 x/private.csv

# Bundled players: flows that wait, goodput, and an incast that loses packets.
cat >x/jobs.yaml <<'END'
stop: 50ms
topology:
  {fat_tree: {racks_per_pod: 2, hosts_per_rack: 4, rack_uplinks: 4}, rate: {host: 100Gbps, aggregation: 25Gbps}}
programs: [{run: [transport, "{index}", "{flows}"]}]
variants:
  jobs:
    traffic:
      file: waits.csv
      ring_all_reduce: {size: 100kB, iterations: 3, compute: 5us}
      tree_all_reduce: {size: 50kB, start: 200us, iterations: 2}
      all_to_all: {size: 10kB, start: 100us, window: 2, iterations: 2}
      request_reply: {request: 1kB, reply: 4kB, load: 0.01}
      duration: 100us
  step:
    traffic:
      training_step:
        {forward: 20us, microbatches: 4, tensor: {ranks: 2}, pipeline: {ranks: 2, size: 20kB}, data: {size: 100kB}}
  lossy:
    switch: {port_buffer: 100kB}
    measure: {goodput: all, interval: 50us}
    traffic: {incast: {senders: 6, size: 100kB}, sizes: 20kB, load: 0.1, duration: 200us}
  trace: {traffic: {file: t.goal}}
  spread:
    switch: {ecn: {min: 30kB}, trim: {}}
    host: {rdma: {transport: nscc}}
    programs: [{run: [rdma, "{index}", "{flows}"]}]
    traffic: {permutation: {size: 200kB}, sizes: 50kB, load: 0.05, duration: 100us}
END
printf 'flow,src,dst,bytes,start_ns,after,delay_ns\n0,0,7,20000,1000,,\n1,7,6,20000,9000,0,500\n' >x/waits.csv
{
  echo "num_ranks 6"
  for i in 0 1 2 3 4 5; do
    echo "rank $i {\nc: calc 3000\ns: send 70000b to $(((i + 1) % 6)) tag 0\ns requires c"
    echo "r: recv 70000b from $(((i + 5) % 6)) tag 0\nd: calc $((i * 9000 + 500))\nd requires r"
    echo "q: recv 100b from $(((i + 4) % 6)) tag 1\nt: send 100b to $(((i + 2) % 6)) tag 1\nt requires c"
    echo "e: calc 20000 cpu 1\ne requires q\nu: send 900b to $(((i + 3) % 6)) tag 2\nu requires d\nu requires e"
    echo "recv 900b from $(((i + 3) % 6)) tag 2\n}"
  done
} >x/t.goal

for name in sprayed private faulty; do
  slowlight run x/lab.yaml --set variant=$name -o folders/$name --threads 1
done
for name in jobs step lossy trace spread; do
  slowlight run x/jobs.yaml --set variant=$name -o folders/$name --threads 1
done
slowlight sweep x/lab.yaml --set variant=sprayed --vary seed=1,2 -o folders/sweep

stop_after() {  # NAME EPOCH ARGUMENT...
  name=$1 epoch=$2 && shift 2
  slowlight run "$@" -o folders/$name --state state --threads 1 &
  until [ -e folders/$name/committed/$epoch.manifest ]; do kill -0 $!; sleep 0.05; done
  kill $! && wait $! || true
}
stop_after stopped 000005 x/lab.yaml --set variant=sprayed --set dilation=20000 --epoch 300ms
cp x/lab bin/guests/minimal  # a bundled player that is small enough to keep
stop_after stopped_player 000003 x/lab.yaml --set variant=sprayed --set dilation=20000 --epoch 300ms \
  --set 'programs=[{run: [minimal, flows, "{index}"]}]'

# Over 1,000 epochs, of which the first 500 are only in joined files.
cat >x/long.yaml <<'END'
stop: 2500us
dilation: 5000
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {uptime: 0s}
programs: [{run: [./lab, chat, "{index}"]}]
END
slowlight run x/long.yaml -o folders/long --threads 1 --epoch 9ms
stop_after long_stopped 001020 x/long.yaml --epoch 9ms
[ -e folders/long/committed/001020.manifest ]

rm -f folders/sweep/report.html
find folders -type f -size +500k -delete  # the bundled players, which hold others' libraries
tar --sort=name -C folders -c . | zstd -19 >"$here/folders.tar.zst"
