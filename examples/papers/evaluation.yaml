# A paper's evaluation: your UDP transport against five others, in five scenarios.
#   slowlight sweep examples/papers/evaluation.yaml --set "vars.mine=$PWD/my-transport" --vary seed=1..5
# Without the --set, yours is guests/minimal.c, which has no congestion control.
stop: 200ms

topology:
  fat_tree: {racks_per_pod: 8, hosts_per_rack: 8}
  rate: 100Gbps
  latency: 1us
  mtu: 4200

measure: {ports: all, goodput: all, goodput_by: pair, interval: 20us}

vars: {mine: minimal}

# Every variant has the NIC's delays, so that a flow has one ideal in all.
host: {rdma: {transport: swift}}

programs: [{run: [rdma, "{index}", "{flows}"]}]

# Each has the switches that it was designed for.
variants:
  mine:
    switch: {port_buffer: 1MB}
    programs: [{run: ["{mine}", "{index}", "{flows}"]}]
  dcqcn:
    switch: {shared_buffer: {size: 16MB}, pfc: {}, ecn: {min: 400kB, max: 1600kB, probability: 0.2}}
    host: {rdma: {transport: dcqcn}}
  swift:
    switch: {shared_buffer: {size: 16MB}}
    host: {rdma: {transport: swift}}
  nscc:  # a queue holds what a link does in a round trip
    switch: {port_buffer: 125kB, trim: {}, ecn: {min: 25kB, max: 100kB, probability: 1, at: dequeue}}
    host: {rdma: {transport: nscc}}
  dctcp:
    switch: {shared_buffer: {size: 16MB}, ecn: {min: 100kB}}
    host: {tcp: {congestion: dctcp}}
    programs: [{run: [tcp, "{index}", "{flows}"]}]
  ndp:
    switch: {routing: spray, port_buffer: 63kB, trim: {size: 64B, header_buffer: 126kB},
             weights: [1, 1, 1, 1, 1, 1, 1, 10]}
    programs: [{run: [ndp, "{index}", "{flows}"]}]

scenarios:
  permutation:
    traffic: {permutation: {size: 4MB}}
  incast:
    traffic: {incast: {senders: 32, size: 1MB, receiver: 0}}
    vary: {traffic.incast.senders: [8, 32, 63]}
  web-search:
    traffic: {sizes: websearch, load: 0.5, duration: 6ms, cool_down: 10ms, measure: {from: 2ms}}
    measure: {interval: 100us}
    vary: {traffic.load: [0.3, 0.5, 0.7]}
  failing-link:
    traffic: {permutation: {size: 16MB}}
    faults: [{link: tor0<>agg0.1, down: true, at: 400us, reroute: 500us}]
  training-step:
    traffic:
      training_step:
        forward: 100us
        microbatches: 4
        tensor: {ranks: 2, size: 1MB}
        pipeline: {ranks: 4, size: 1MB}
        data: {size: 8MB}
