# HomaModule from a fast host to a slow one

A lone flow from 400 to 100 Gb/s has a slowdown of 43 to 58. It overflows the last port's 500 kB, and each loss waits 5 ms for a resend.

| Settings | 1 MB | 20 MB |
|---|---|---|
| The defaults | 58.0 | 42.9 |
| `port_buffer: 2MB` | 1.20 | 12.2 |
| `unsched_bytes` 300,000, as for the slower link | 1.17 | 21.4 |
| And `max_incoming` 600,000 | 1.17 | 3.03 |
| 60,000 and 400,000 | 1.47 | 1.06 |

Homa has one `unsched_bytes` for all peers, and grants `max_incoming` whatever the sender's rate. Fitting the first to the network's slowest host would mend only short flows, and let one slow host
cost all others a round trip. No row is best at both sizes, so the defaults stay.

A kit's timeouts under loss (seed 8116) were Homa's own: with `hijack_tcp`, a message to the same host never arrives, with or without the loss.
