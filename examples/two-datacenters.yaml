# Two leaf-spine datacenters, 100 km apart. Local web search shares hosts with TCP across the long link,
# whose border switches have deep buffers.
stop: 500ms

topology:
  graph:
    hosts: 16
    switches: [west0, west1, west_spine0, west_spine1, west_border,
               east0, east1, east_spine0, east_spine1, east_border]
    links:
      - [0-3, west0]
      - [4-7, west1]
      - [8-11, east0]
      - [12-15, east1]
      - [[west0, west1, west_border], [west_spine0, west_spine1]]
      - [[east0, east1, east_border], [east_spine0, east_spine1]]
      - {between: [west_border, east_border], latency: 500us}
  rate: 100Gbps
  latency: 1us

switch:
  overrides:
    - {switches: [west_border, east_border], port_buffer: 12.5MB}  # a round trip of the long link

programs:
  - {run: [transport, "{index}", "{flows}"], classes: [west, east]}
  - {run: [tcp, "{index}", "{flows}"], classes: [replication]}

traffic:
  duration: 2ms
  backgrounds:
    - {name: west, hosts: 0-7, sizes: websearch, load: 0.3}
    - {name: east, hosts: 8-15, sizes: websearch, load: 0.3}
    - {name: replication, hosts: 0-7, to: 8-15, sizes: 2MB, load: 0.08}

scenarios:
  healthy: {}
  lossy:
    faults: [{link: west_border<>east_border, loss: 20%, every: 1ms, for: 50us, timing: random}]
