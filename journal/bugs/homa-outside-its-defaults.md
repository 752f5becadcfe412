# `homa` missed most of the grid

It was right in 4 of 14 cells. The cause was neither the player nor the stack: the grid set only `link_mbps`, and HomaModule (9edb958) has a fixed window and fixed timers.

| Lone flow | Time over arithmetic's | With |
|---|---|---|
| 100 Gb/s, 200 µs | 7.9, then 1.04 | `unsched_bytes` and `max_incoming` for the path |
| 10 Gb/s, 10 ms | Unfinished, then 1.00 | Those, and timers that outlast the round trip |
| 800 Gb/s, MTU 1,500 | 6.5 with those, then 1.00 | Its authors' `max_gso_size` |

With the settings in `docs/homa.md` and spraying, 43 of 45 drawn cells of 20 MB are right; incasts of 1,000 were not drawn. The other two are 32 flows of one pair at 10 Gb/s, which repeat 2 and 13% of their bytes.
The worse is right with `resend_ticks: 30`.

The player cannot write these settings, since it could not tell a default from a user's choice. So they are defaults of the host, written before the user's sysctls wherever a loaded module has them.
The timers now outlast a queue of 32 MB. With no setting given, 15 of 16 drawn cells were right before that last change; the other was such a pair, and is right now.

`max_nic_est_backlog_usecs: 20` without GSO, at 800 Gb/s, ended in a kernel `BUG`, which was not traced.
