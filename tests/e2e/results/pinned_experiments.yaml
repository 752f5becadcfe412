# Small experiments that between them use every part of the model. See test_pinned_results.py.
seed: 7
stop: 20ms
topology:
  fat_tree: {pods: 4, racks_per_pod: 2, hosts_per_rack: 4}
  rate: 100Gbps
  latency: 2us
  mtu: 4200
programs: [{run: [transport, "{index}", "{flows}"]}]
traffic:
  sizes: websearch
  load: 0.5
  incast: {senders: 24, size: 64kB, load: 0.05}
  start: 100us
  duration: 500us

variants:
  reference:
    switch: {port_buffer: 200kB, buffer_scope: port, routing: spray}
  opaque:
    topology: {mtu: 1500}
    switch: {routing: adaptive}
    traffic: {payload: fresh, completion: sender, cool_down: 300us}
  cubic:
    switch: {port_buffer: 150kB}
    programs: [{run: [tcp, "{index}", "{flows}"]}]
    measure: {goodput: 0-7, busiest: 2, interval: 100us, from: 150us}
  dctcp:
    switch: {port_buffer: 300kB, ecn: {min: 60kB, max: 120kB, probability: 0.5}}
    host: {tcp: {congestion: dctcp, pacing: true}, packet_cost: 100ns, tx_delay: 500ns, rx_delay: 700ns}
    programs: [{run: [tcp, "{index}", "{flows}"]}]
  reno-with-faults:
    switch: {routing: spray}
    host: {tcp: {congestion: reno}}
    programs: [{run: [tcp, "{index}", "{flows}"]}]
    faults:
      - {link: tor0<>agg0.1, down: true, at: 200us, until: 400us, reroute: 50us}
      - {switch: core3, down: true, at: 300us, reroute: 20us}
      - {link: agg2.0>core1, rate: 10Gbps}
      - {link: h7<>tor1, loss: 1%}
  trimming:
    switch: {port_buffer: 34kB, routing: spray, trim: {size: 64B, header_buffer: 68kB}}
    programs: [{run: [ndp, "{index}", "{flows}"]}]
  hpcc:
    topology: {mtu: 1100, rate: {host: 100Gbps, aggregation: 400Gbps, core: 400Gbps}, latency: 1us}
    switch: {shared_buffer: {size: 6MB, alpha: 0.125}, pfc: {priorities: [0, 3]}, telemetry: true}
    programs: [{run: [hpcc, "{index}", "{flows}", --payload, 1000]}]
  pfc:
    switch: {shared_buffer: {size: 2MB, alpha: 0.0625}, pfc: {priorities: [0]}}
    programs: [{run: [tcp, "{index}", "{flows}"]}]
    measure: {ports: tor0, interval: 200us}
  shared-buffer:
    switch: {shared_buffer: {size: 400kB}, latency: 300ns, weights: [1, 3, 1, 1, 1, 1, 1, strict]}
  permutation:
    switch: {routing: ecmp}
    traffic: {sizes: null, load: null, incast: null, duration: null, permutation: {size: 500kB}}
  graph:
    topology:
      fat_tree: null
      graph:
        hosts: 8
        switches: [left, right, up, down]
        links:
          - [0-3, left]
          - [4-7, right]
          - {between: [left, up], rate: 40Gbps}
          - {between: [left, down], rate: 25Gbps, latency: 5us}
          - [up, right]
          - [down, right]
    switch: {routing: flowlet}
    traffic:
      load: 0.1
      incast: null
      ring_all_reduce: {size: 2MB, hosts: [0, 4, 1, 5]}
      request_reply: {request: 200B, reply: 20kB, load: 0.02}
  rdma:
    topology: {fat_tree: {pods: 4, racks_per_pod: 1, hosts_per_rack: 4, wiring: rails}}
    switch: {shared_buffer: {size: 2MB}, pfc: {priorities: [0]}, ecn: {min: 20kB, max: 200kB, probability: 0.2}}
    host: {nics: 2, rdma: {}}
    programs: [{run: [rdma, "{index}", "{flows}", --timeout, 6]}]
    faults: [{link: h0<>tor0.0, loss: 0.2%}]
    traffic:
      load: 0.2
      incast: {senders: 12}
      payload: fresh
      training_step:
        {forward: 20us, microbatches: 2, tensor: {ranks: 2}, pipeline: {ranks: 4, size: 200kB}, data: {size: 1MB}}
  threads-and-processes:
    stop: 2ms
    traffic: null
    programs:
      - {run: [./witness, "{index}", "{hosts}", 20000, 1000000]}
      - {hosts: 0-15, run: [./gossip, "{index}", "{hosts}"], start: 0us..100us, priority: 5}
