# Several NICs on a host

Training clusters have servers of eight NICs on rails, and SimAI's topologies give each GPU two links. A host had one, and about 120 places relied on that.

## Ids

| Option | Cost |
|---|---|
| Dense: host × NICs + index | `host_of` needs the run's count, in the engine, the bodies' store, the runtime and every table. A host's first address would move with `host.nics`. |
| Sparse: the index above the host's 18 bits | Arrays by NIC go through `Topology::link_of`, and ids need 22 bits |

The second was built, and the first only counted. `host_of` is a mask, first NICs keep their ids and addresses, and each index gets a subnet, as rails
have in practice. That gives the routing rule for free: an unchanged player that sends to `dst_address` uses the right rail.

Two ids and a flow's hash no longer fit the window codec's 64 bits. The destination's index travels as its difference from the source's, above the body's handle, and takes
no byte where the two are equal. Packets are numbered by host, so an identity, the audit and the verifier's checksums need no NIC.

## The host

The port had room planned for one list for each NIC. Those are 5 kB each, so eight would have put an activation on eight more pages. Arrivals and departures carry an index instead, in
bits that were spare. The queues moved from `Nic` to `Egress`. Only the first NIC's is merged into the scheduler; the others are made on first use and run on a timer.

Traffic inside a host is an `Egress` too, whose packets lie in the arena. A plain delay on loopback was rejected, since it pushes nobody back.
A link from the host's element to itself was rejected, since it needs a latency for the lookahead.

Linux gets one device for each NIC and one NAPI for all, so the numbering of arrivals for drops stays as it is. Rules by source address make it choose as the model does.
`SO_BINDTODEVICE` had never worked there, because the kernel lacked `CONFIG_NETDEVICES`.

## The bundled transports

Their pacing and credit belong to a link, so one instance for a host would have used one NIC's worth of eight. A thread for each NIC would need wake-ups for waits across NICs.
One loop runs an instance for each NIC over a shared list.

## Measured

With one NIC, web search on 16 hosts keeps its digest under `transport`, `tcp`, `ndp` and `hpcc`.

A permutation of 20 kB from every NIC, with RDMA and PFC on rails at 400 Gb/s, on four cores of a busy machine, once each:

| Servers of eight NICs | Wall time | Memory |
|---|---|---|
| 2,048 | 2.4 s | not summed |
| 16,384 | 19 s | 6.6 GB, the proportional set size of all processes, sampled every 2 s |

The larger run first crashed. The survey of paths still counted NIC ids up to `nics()`, which reads other links in a small network, and so could miss the fastest NIC.
That is the price of ids with gaps: they convert to numbers, so such a loop compiles.

## Left out

Hosts with different numbers of NICs: each host would need a table of all the others to know which addresses exist. A limit on what a NIC receives inside its host.
