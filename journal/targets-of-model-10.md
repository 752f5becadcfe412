# The bugs and checks of abcc1e7c

| Bugs | Known | Fixed | Open |
|---|---|---|---|
| Listed, rank 1 | 98 | 95 | 3, each fixed in part |
| Listed, rank 2 | 151 | 145 | 6 |
| Listed, rank 3 | 42 | 38 | 4 |
| Listed, rank 4: speed alone | 6 | 0 | 6 |
| Found since, remainders with a script included | 185 | 161 | 24 |

The README lists the open ones, with four older known issues. Of those, `long-packets-wait-for-backoff` is mended in part, and the others were only read again.
Some listed cases show only the fixed part of an open bug. What remains of `nscc-beats-its-ideal` is `unannounced-spreading-keeps-one-path`.
`transmit-stamp-precedes-the-wire` and `pack-swaps-the-old-bundled-program` give no verdict once they are fixed; their pages say why.
The commits of 05d98b26 are gone; f92a4793 keeps its tree.

## Left open

Each bug's page in `bugs/` tells its attempt.

- **No fix is possible:** `collective-start-off-by-ack`. Two runs with one digest and one packet trace had true starts 20 µs apart.
- **Tried in code, in vain:** `critical-sections-overlap-in-time` for rings, `sctp-shares-follow-its-buffers`, `swift-latecomer-beside-a-slower-link`, `hpcc-favours-faster-nics`,
  `receives-between-computations-refused` and `removed-private-texts-go-unnoticed`. A fix of `interface-counts-waiting-packets` passed its case, but was not finished.
- **No fix found, by reading alone:** `two-programs-one-class-abort`, the four bugs of players that read only `{flows}`, `refusals-not-named`, `endless-loop-takes-hours`, `uptime-times-work-as-zero`,
  `watchdog-follows-machine-in-kernel` and `paused-coordinator-blocks-status`.
- **No attempt at what remains:** the README's others. Among them are the wrong answers `unannounced-spreading-keeps-one-path`, `list-of-prefixes-hides-a-shown-folder`, `late-packets-pass-for-lost`,
  `sctp-overflows-its-socket-on-linux` and `rerun-epoch-splices-with-old-successors`.
- **Worse than 0.3.0:** `list-of-prefixes-hides-a-shown-folder` and `drain-until-an-alarm-takes-minutes`. Some ambiguous shortened paths stop the run by name.
  `sctp` gives a slower receiver 11.6 Gb/s for 19.4, and the worst flow of one 3-to-1 incast had a slowdown of 38 for 3.2. [The costs](costs-of-the-fixes.md) have the rest.
- **Shortened paths are still decided by a guess,** from the texts that a host has read. Each of three fixes was broken by the next independent test.

## Checks

| Check | On | Result |
|---|---|---|
| All 484 listed cases | 48fac25b | 473 right, one without a verdict, and ten known issues |
| The test of the spare's checkpoint, on a crowded machine | 48fac25b | 400 of 400 |
| 10,000 new seeds of each of ten schedules, under the address sanitizer | 48fac25b | One failed, as `rerun-epoch-splices-with-old-successors`. That seed now passes. |
| The whole reference through a kill, a notice and a takeover | 05e8f988 | The undisturbed digest |
| A training step on 128 NICs, likewise | 8b7cf01e | The undisturbed digest |
| 132 variants of a flow list, a size file and an experiment, as people save them | 48fac25b | Each was read as expected or refused |

Independent checks covered the promises as follows, most of them in some clauses only. Each that broke has a page in `bugs/`.

| Check | On | Promises | Broke |
|---|---|---|---|
| A record of clusters under faults | 48fac25b | B1–6, B12; T1–3, T6, T9, T10; F but 4, 6, 7 and 19; Y; C but 4, 11, 14, 15 and 17; most of R | F18, F22, Y4, Y8, C12, R12, R13, R23 |
| Tools and readers | 48fac25b | Most of S, R, U, E and W | R8, R25, R26, R30, S7, S9–12, U3, U7, U8, U10, W20; and W14, whose figures were measured again |
| Programs and transports | 48fac25b | Parts of N, P, K, G and D | G5, G14, K26, D13, D16 |
| One small case for each of 143 more | 8b7cf01e | The rest of T, S, R, U, E, W, N, P, K, G and D | G15, P6 |

None covered B7–11, T16, F4, F6, F7, F19, C4, C11, C14, C15, C17, S19, W29, P34 or D17.

- **No independent test:** the fixes after e1af7022, which are of packs, sweeps' state, private texts, takeovers, the launch's hashing, ideals under faults and the report; and f9c7209e, 2ad0f7c3 and 386d5253.
- **Less strict, by a second reader:** a test in `test_model_7_folders.py` takes any status of `sweep` if `pack` then works. The upward search in `test_paths_of_two_meanings.py` seeks `node_modules`,
  which the code exempts by name. `host_overrides_test.cpp` skips one more setting. `test_pauses_and_paths.py` waives two checks of coverage beyond its five seeds.
- **Repeats:** many new tests ran fewer than 20 times, and some were not seen to fail without their fix.
- **Leads:** the three pages on them mark those that were not examined. Not followed either: `memory_bytes` counts mapped files, which a sweep or `plan` may take for need;
  and Go's `select` that counts until `time.After` at the final SIGTERM did not end within 100 s, in 0.3.0 too.

## Remainders without a script

- Over 100 MB for a host that is cut off delay `homa`'s other flows until the module's first timeout. By reading, a repeated piece that `stop` cuts can count twice as carried.
- By reading, a computed `/experiment/../../NAME` that a program shortens reads a nearer shown `../NAME`, and a literal `/node_modules` reaches a shown neighbour. A wildcard at the shortened root finds nothing.
- A worker that has the last sound copy of a commit stays after its notice until the run ends.
- A timer on another process's CPU clock can be 1 ms late.
