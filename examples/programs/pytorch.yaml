# PyTorch trains on Gloo, with a rank on each host. Activate an environment that has PyTorch first.
stop: 10s

topology:
  fat_tree: {pods: 2, racks_per_pod: 1, hosts_per_rack: 2}
  rate: 100Gbps
  latency: 2us

measure: {ports: all, goodput: all, goodput_by: pair, interval: 20us}

programs:
  - run: [python3, train.py]
    env: {RANK: "{index}", WORLD_SIZE: "{hosts}", MASTER_ADDR: h0, MASTER_PORT: 29500}
