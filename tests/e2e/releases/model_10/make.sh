#!/bin/sh
# Usage, as root: make.sh SLOWLIGHT
# Makes folders.tar.zst with a Slowlight of model 10 (commit abcc1e7c). It is kept, since no later one can.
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
# This one sends each packet from another port.
sed 's/send_to(fd, cells/send_to(CALL(socket, AF_INET, SOCK_DGRAM), cells/' "$here/../model_1/lab.c" |
  cc $small -o x/scatter -x c -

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
  learnt:
    programs: [{run: [./scatter, flows, "{index}"]}]
    host: {call_cost: 10ns}
    traffic: {file: late.csv}
  faulty:
    faults:
      - {link: tor0<>agg0.1, rate: 5Gbps, at: 50us, until: 200us}
      - {link: tor0>h0, rate: 10Gbps, at: 100us}
END
printf 'src,dst,bytes,start_ns\n0,3,20480,1000\n2,1,30720,9000\n' >x/private.csv && chmod 600 x/private.csv
printf 'src,dst,bytes,start_ns\n0,3,40960,1000\n1,2,40960,1000\n2,1,204800,400000\n' >x/late.csv

# Flows that wait, with wait_ends.csv and carried.csv.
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

for name in sprayed private learnt faulty; do
  slowlight run x/lab.yaml --set variant=$name -o folders/$name --threads 1
done
for name in jobs step trace spread; do slowlight run x/jobs.yaml --set variant=$name -o folders/$name --threads 1; done
slowlight sweep x/lab.yaml --set variant=sprayed --vary seed=1,2 -o folders/sweep
slowlight run x/lab.yaml --set variant=sprayed -o folders/stopped --set dilation=20000 \
  --state state --threads 1 --epoch 300ms &
until [ -e folders/stopped/committed/000005.manifest ]; do kill -0 $!; sleep 0.05; done
kill $! && wait $! || true
rm -f folders/sweep/report.html
find folders -type f -size +500k -delete  # the bundled players, which hold others' libraries
tar --sort=name -C folders -c . | zstd -19 >"$here/folders.tar.zst"
