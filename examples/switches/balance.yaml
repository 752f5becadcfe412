# Load balancing by switches with code of their own, under RDMA. See docs/own-switch.md.
topology:
  fat_tree: {racks_per_pod: 4, hosts_per_rack: 8, rack_uplinks: 4}
  latency: 1us
switch:
  shared_buffer: {size: 9MB}
  pfc: {}
  ecn: {min: 100kB, max: 400kB, probability: 0.2}
host:
  rdma: {transport: dcqcn}
programs:
  - run: [rdma, "{index}", "{flows}"]
traffic: {sizes: websearch, load: 0.3, duration: 3ms}

variants:                                     # choose one with --set variant=NAME
  conweave:
    switch: {tor: {own: {code: conweave.c}}}
  conga:
    switch: {own: {code: conga.c}}
  backpressure:
    switch: {own: {code: backpressure.c}}
  ecmp: {}
