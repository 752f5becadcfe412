# The extended verbs

`ibv_rc_pingpong -N` and `-t` stopped, and so did libraries that build requests with `ibv_wr_*` or read a completion's time. The device poses as `hfi1`, whose provider has neither. `libibverbs` then answers
`EOPNOTSUPP` with no system call, so the summary could not even name what was refused. The calls are pointers inside the guest, and so some code of ours has to run there.

| Option | Why not, or why |
|---|---|
| Pose as `rxe` | It has `ibv_wr_*`, but no timestamps. Its queues are mapped, so polling and its skipping would change for every program. |
| Pose as `mlx5` | Everything, and a far larger device to emulate |
| Preload a library that replaces `ibv_open_device` | Every program of an RDMA host would load it, and one that calls `dlvsym` would go past it |
| A whole provider of ours | Debian ships no header for providers, and their table of calls has grown within one version of the interface |
| **A library that `libibverbs` loads as a provider, and that adds to `hfi1`'s** | Only verbs programs load it. It needs the public structures, and three places in the private table, which it finds from their neighbours. |

Only the last was built: `src/provider`. The workers give it to guests as a file with a hash like any other, since a file that the runtime wrote would count as generated code, and cost its host a process of its own.

Such a host's `/etc/libibverbs.d` is now built in, and names two libraries where Debian's names 17. A program that loads them starts with fewer calls, so its times move by microseconds. The `rdma` player is linked
statically, and loads none.

An extended poll takes one completion at a time. Taking a batch ahead would hide completions from `ibv_poll_cq` and from events. So that a batch is no dearer than it is by the plain call, each answer says how
many are left, and a poll that goes on costs only what posting does.

## Unreliable connections

A transport sees one as it sees RoCE's responses: each packet counts as acknowledged when it leaves. So DCQCN paces it with no change, and its other replies are not sent. Running it past the transport, as datagrams do,
would have been shorter, but real NICs do slow such connections. The transports with headers of their own have nothing to go by without acknowledgements, and there it does run past them.

## eRPC

eRPC (de83dab3), unchanged and over datagrams, ran under a small program on 64 hosts, each calling one in another pod. All printed a median of 27.0 µs, where cables and buses take 26.0, in 7 core-seconds.
Its own `latency` prints only after each second, and two hosts ran 50 times slower than real time on busy cores, so that was not waited for.

## What else a program may notice

Making, changing and destroying queues and regions takes no virtual time, unless the NIC may be using them. To destroy a connected pair, reset it, fail it or
narrow its access takes two `pcie_delay`s. So does deregistering once the context has connected a pair, and a close, `exec` or exit with one connected. After that, nothing more
touches that memory, and all that was acknowledged is stored. Any other verb costs `host.call_cost`, but posting can cost less on a counted CPU.
`ibv_query_qp` also takes two `pcie_delay`s if its mask asks for a packet number, which only then is brought up to date.

The device poses as Intel's `hfi1`. That provider lacks the extended verbs, so the host's `libibverbs` also loads a small library of Slowlight's, which adds them and names what is refused.
That needs a shared `libibverbs` whose providers' names end in `-rdmav34.so`, as Debian 12's do. A program that is linked statically gets `EOPNOTSUPP` from those verbs, and the summary cannot name them.

- `/sys/class/infiniband/roce0/ports/1/` counts the device's own packets on its cable. `counters/` has `port_xmit_packets`, `port_rcv_packets`, `port_xmit_data` and `port_rcv_data`, the last two in words of
  four bytes. `hw_counters/` has `np_ecn_marked_roce_packets`, `np_cnp_sent`, `rp_cnp_handled`, `out_of_sequence`, `packet_seq_err`, `local_ack_timeout_err` and `out_of_buffer`. A read takes two `pcie_delay`s.

- A completion's timestamp is the time at which the NIC made it, one `pcie_delay` before the host can see it. The device's clock counts the nanoseconds of the host's `CLOCK_MONOTONIC`.
- `ibv_start_poll` costs what `ibv_poll_cq` does, and `ibv_next_poll` and `ibv_wr_complete` what posting does.

- A request with the send flag 2³⁰ gets a further completion, of opcode `0x53`, once its last packet has left. Its memory is then free. The player sends fresh bytes so.
- After the final SIGTERM a device still works, as if its cable were pulled.
- `ib_write_lat -a` needs a `stop` beyond the default.

- A receiver stays for 16 timeouts, in case its last acknowledgement is lost, or for one if a later flow's immediate tells that it came.
- The player has no window of its own below 1 GiB or a queue's 32,768 writes, which is 128 MiB with `--message 4096`.
- The bytes are zeros that nobody touches. With `traffic.payload: fresh` they are new, and the receiver checks them. A receiver whose CPU lags then holds its senders up.
  Only where short flows share a connection with long ones can those overwrite bytes that it has yet to check.
