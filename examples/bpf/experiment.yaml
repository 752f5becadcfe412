# Each host loads a congestion control with bpftool, and then plays its flows over it.
# Needs Debian's bpftool, clang, libbpf-dev and procps.
#   make -C examples/bpf
#   slowlight run examples/bpf/experiment.yaml -o gentle
stop: 500ms

topology:
  fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 4}
  rate: 100Gbps
  latency: 2us

switch:
  port_buffer: 1MB

host:
  stack: linux
  linux:
    bpf: true
    sysctl: {net.ipv4.tcp_rto_min_us: 1000}

programs:
  - run: [sh, -ec, "bpftool struct_ops register gentle.bpf.o; sysctl -w net.ipv4.tcp_congestion_control=gentle"]
  - run: [tcp, "{index}", "{flows}"]
    start: 1ms

traffic:
  sizes: websearch
  load: 0.5
  start: 2ms
  duration: 30ms
