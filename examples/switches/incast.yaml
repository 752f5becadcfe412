# Four DCTCP flows into one host, through a switch with code of its own. See docs/own-switch.md.
topology:
  fat_tree: {racks_per_pod: 1, hosts_per_rack: 8}
switch:
  shared_buffer: {size: 3MB}
  own: {code: phantom.c, parameters: {drain: 0.9, threshold: 30kB}}
host:
  tcp: {congestion: dctcp}
programs:
  - run: [tcp, "{index}", "{flows}"]
traffic:
  incast: {senders: 4, size: 20MB}
measure: {ports: tor0, interval: 1ms}

variants:                                     # choose one with --set variant=NAME
  phantom: {}
  plain:
    switch: {own: null, ecn: {min: 100kB}}
  abm:
    switch: {own: {code: abm.c, parameters: {drain: null, threshold: null, alpha: 0.5}}}
    host: {tcp: {congestion: cubic}}
