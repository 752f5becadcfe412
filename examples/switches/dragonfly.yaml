# A dragonfly's worst pattern: each group sends to the next, over the one link between them. See docs/own-switch.md.
topology:
  dragonfly: {switches_per_group: 4, hosts_per_switch: 2}    # so 9 groups, and 72 hosts
  latency: 1us
switch:
  own: {code: ugal.c, parameters: {switches_per_group: 4}}
  port_buffer: 330kB
  trim: {}
  ecn: {min: 66kB, max: 264kB, probability: 1, at: dequeue}
host:
  rdma: {transport: nscc}
programs:
  - run: [rdma, "{index}", "{flows}"]
traffic: {file: next-group.csv}

variants:                                     # choose one with --set variant=NAME
  ugal: {}
  direct:
    switch: {own: {parameters: {detours: false}}}
