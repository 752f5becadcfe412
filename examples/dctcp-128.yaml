# DCTCP on 128 hosts under web-search load, played over ordinary TCP sockets.
# These settings are the ones that docs/peers.md compares with ns-3, which neither paces nor coalesces.
seed: 1
stop: 200ms

topology:
  fat_tree: {pods: 4, racks_per_pod: 4, hosts_per_rack: 8, rack_uplinks: 8, pod_uplinks: 32}
  rate: 100Gbps
  latency: 2us
  mtu: 4200

switch:
  port_buffer: 1MB
  ecn: {min: 100kB, max: 100kB, probability: 1}
  routing: ecmp

host:
  tcp: {congestion: dctcp, pacing: false, ack_coalescing: 0us, buffer: 640kB}

programs:
  - hosts: all
    run: [tcp, "{index}", "{flows}", --per-flow, 1]

traffic:
  sizes: websearch
  load: 0.3
  start: 100us
  duration: 10ms
