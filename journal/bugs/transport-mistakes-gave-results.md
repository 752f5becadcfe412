# Ordinary mistakes in an RDMA transport gave results

About sixty mistakes were planted in a transport's file. None escaped the sandbox, but these ended with exit status 0, or filled the machine.

| Mistake | What happened | Cause | Now |
|---|---|---|---|
| The law has another name than `law` | No congestion control | The header's declaration is a tentative definition, so C made one of zeros | A law without hooks is refused |
| `state_bytes` or `settings_bytes` is left out | Stores went into the delivery's state, or a connection | The pointers were valid anyway | They are null |
| A rate that is NaN or negative | No pacing | Only `rate > 0` was asked | The run fails, as for such a window, which stalled |
| Division by a variable that is always 0, an index past an array, a double too large for its integer | The statement vanished, or gave some value | WebAssembly traps only on what the optimizer leaves | clang's own checks run first |
| An uninitialized variable, a missing `return`, a hook of the wrong type | One warning, and none once the build was cached | | They are errors |
| A time kept in a 32-bit `long` | It wraps after 2 ms | | A warning |
| Replies or logs in an endless loop, or a reply every 50 ps | 2.7 GB, 0.6 GB, and 5 GB within 12 s on eight hosts | Steps were limited, and what they made was not | 100,000 of either |

Parameters lost their units when they were read. So `cnp_interval: 50` was 50 ps, HPCC's `additive_increase: 80B` was 80 bits a second, and Swift's `additive_increase: 4kB`
was 4,000 packets. Narrower ranges would catch only some of these, so a transport now says which kind it asks for.

`rand()` drew the same numbers in every NIC and with every `seed`, so senders that sprayed by it moved in step. It now starts from the NIC's seed.
`replay --gdb` refused such a transport, or one that called `lround` or `log1p`, since the native build was offered only a few of the C library's functions.
