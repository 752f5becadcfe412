# Web search as RDMA writes, on 32 hosts with DCQCN and PFC. See docs/rdma.md.
topology:
  fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 8}
switch:
  shared_buffer: {size: 32MB}
  pfc: {}
  ecn: {min: 400kB, max: 1600kB, probability: 0.2}
host:
  rdma: {transport: dcqcn}
programs:
  - run: [rdma, "{index}", "{flows}"]
traffic: {sizes: websearch, load: 0.5, duration: 5ms}

variants:                                     # choose one with --set variant=NAME
  hpcc:
    switch: {ecn: null, telemetry: true}
    host: {rdma: {transport: hpcc}}
  swift:
    switch: {ecn: null, pfc: null}
    host: {rdma: {transport: swift}}
  nscc:                                       # a queue holds what a link does in a round trip
    switch: {shared_buffer: null, pfc: null, port_buffer: 330kB, trim: {}, ecn: {min: 66kB, max: 264kB, probability: 1, at: dequeue}}
    host: {rdma: {transport: nscc}}
  own:                                        # see docs/own-rdma-transport.md
    switch: {ecn: {min: 100kB, max: 100kB, probability: 1}}
    host: {rdma: {transport: ./dctcp.c}}
  perftest:                                   # needs Debian's perftest; see hosts/h31/stdout
    traffic: null
    programs:
      - {hosts: 0, run: [ib_write_bw, --report_gbits]}
      - {hosts: 31, run: [ib_write_bw, --report_gbits, h0], start: 1ms}
