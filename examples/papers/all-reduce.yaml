# All-reduce times on 128 servers of eight 400 Gb/s NICs: DCQCN with ECMP against spraying.
#   slowlight sweep examples/papers/all-reduce.yaml
# The servers are ranked at random, as a busy scheduler leaves them. Rack by rack, few flows would meet.
stop: 100ms

topology:
  fat_tree: {racks_per_pod: 8, hosts_per_rack: 16, wiring: rails}
  rate: 400Gbps
  latency: 1us

host: {nics: 8}

programs: [{run: [rdma, "{index}", "{flows}"]}]

# DCQCN's go-back-N takes reordering for loss, so spraying needs another transport.
variants:
  dcqcn-ecmp:
    switch:
      routing: ecmp
      shared_buffer: {size: 64MB}
      pfc: {priorities: [0]}
      ecn: {min: 400kB, max: 1600kB, probability: 0.2}
    host: {rdma: {transport: dcqcn}}
  nscc-spraying:
    switch:
      routing: spray
      port_buffer: 500kB
      trim: {}
      ecn: {min: 100kB, max: 400kB, probability: 1, at: dequeue}
    host: {rdma: {transport: nscc}}

scenarios:
  ring:
    traffic:
      ring_all_reduce: &job
        name: gradients
        size: 128MB
        nics: all
        hierarchical: true
        hosts:
          [14, 46, 71, 36, 95, 113, 84, 17, 4, 51, 99, 76, 94, 122, 87, 80, 38, 124, 7, 16, 21, 41, 20, 79,
           105, 61, 110, 86, 22, 9, 39, 52, 88, 74, 50, 107, 33, 10, 6, 59, 96, 5, 45, 43, 35, 101, 11, 66,
           112, 125, 47, 90, 30, 126, 116, 25, 121, 65, 31, 81, 68, 18, 19, 24, 85, 64, 42, 120, 73, 23,
           111, 53, 103, 37, 58, 82, 78, 44, 104, 70, 119, 56, 28, 67, 91, 54, 27, 114, 1, 69, 115, 93, 2,
           109, 40, 13, 75, 29, 92, 127, 117, 89, 0, 98, 118, 77, 55, 49, 106, 3, 62, 12, 26, 100, 48, 83,
           60, 57, 123, 63, 15, 32, 8, 97, 102, 108, 72, 34]
    vary: {traffic.ring_all_reduce.size: [32MB, 128MB, 512MB]}
  halving-doubling:
    traffic: {halving_doubling_all_reduce: *job}
    vary: {traffic.halving_doubling_all_reduce.size: [32MB, 128MB, 512MB]}
