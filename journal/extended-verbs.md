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
