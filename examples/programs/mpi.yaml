# Open MPI over RDMA, with a rank on each host. Without `host.rdma` it uses TCP.
# Build it first, with Debian's libopenmpi-dev:
#   mpicc -O2 -o examples/programs/all_reduce examples/programs/all_reduce.c
stop: 1s

topology:
  fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 2}
  rate: 100Gbps
  latency: 2us

host: {rdma: {}}
switch: {routing: ecmp, port_buffer: 8MB}
measure: {ports: all, interval: 20us}

programs:
  - {run: [mpi, 0-7, mpirun, ./all_reduce]}
