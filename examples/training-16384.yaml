# One training step on 2,048 servers of eight 400 Gb/s RDMA NICs: about 200 ms and ten billion packets.
# A server holds one slice of the model, and a pod one stage of the pipeline. See docs/training.md.
topology:
  fat_tree: {pods: 16, racks_per_pod: 4, hosts_per_rack: 32, wiring: rails}
  rate: 400Gbps
  latency: 1us
switch:
  shared_buffer: {size: 64MB}  # 1 MB for each port
  core: {shared_buffer: {size: 16MB}}
  pfc: {priorities: [0]}
  ecn: {min: 400kB, max: 1600kB, probability: 0.2}
host:
  nics: 8
  rdma: {transport: dcqcn}
programs:
  - run: [rdma, "{index}", "{flows}"]
traffic:
  training_step:
    forward: 1400us
    microbatches: 16
    tensor: {ranks: 8}
    pipeline: {ranks: 16, size: 28MB}
    data: {size: 840MB}
