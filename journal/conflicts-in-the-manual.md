# Where the documents disagreed

## At 682950d

A reading of the manual found nineteen places where it promised less than the project set out to do, or disagreed with itself.

| | About | Settled by |
|---|---|---|
| X1 | Causal sync's wider bound | Text. It is a choice that the user makes, and the README's limits say what it gives up. |
| X2 | Drops in Linux's stack | A fix: [they are logged](bugs/linux-drops-unlogged.md). What a program sends after the run's end is never put on a link. |
| X3 | Freezing, and commits taken back | A fix for [the commits](bugs/late-holder-takes-commits-back.md). The manual says that workers finish their epoch without a coordinator. A disk that hangs cannot be written to, so its summary stays `running`. |
| X4 | Scaling | Text. The README's limits say what was not reached or run. |
| X5 | "Any Linux program" | Text |
| X6 | Exceptions to determinism | Fixes: a process for each host, and virtual time in modules. `real-cpu-in-unknown-code` is a known issue. |
| X7 | The watchdog counts real time | Open, as [`watchdog-follows-machine`](bugs/watchdog-follows-machine.md) |
| X8 | What `verify` checks | Text: promises 1 to 5 |
| X9 | Checkpoints' share of a run | Text. The 7% was of a run with one checkpoint, which is timed by an estimate. |
| X10 | A late recovery's length | Text: it holds while a checkpoint is left |
| X11 | The copy of a lone worker's checkpoint | Text: there is one if that worker is on another machine |
| X12 | A paced epoch's length | Text: a cut or a pause lengthens it |
| X13 | `--workers` and `--local` | Text |
| X14 | Calls that succeed though unsupported | Text. Each is listed under `unsupported_calls`, with a remark that it succeeded. |
| X15 | What 0.1.0 accepted | Text. The changelog gives a step for each refusal, and `linux.md` names the keys that no override takes. |
| X16 | Playing an endless flow again | [A fix](bugs/endless-flow-not-replayed.md) |
| X17 | Crashes and isolation | A fix for the default. Only a crash in a shared process is run again from time zero, and `hosts.md` names the one area that a stray pointer can read. |
| X18 | Bad kernel settings | Text: only a booted kernel can judge them |
| X19 | `port_buffer`, the CPU, the cost of writes, causal sync's gain | Text |

## At 0efd1d1c

A second reading found 32 conflicts. Where two pages differed, the code or a run decided which was right.

| | About | Settled by |
|---|---|---|
| XA1 | Causal sync's bound | Text. Promise 2 and `failures.md` name that choice. The default keeps the bound. |
| XA2 | Freezing; a summary that stays `running` | As X3. An epoch that ends without a coordinator is not committed. |
| XA3 | Going on from a shorter history | Fixes: a longer history is taken or compared when it shows, and a standby keeps what it had. Nothing can know of a disk that never joins. |
| XA4 | Goals that are not met | Text. The README now lists the hot partition among them. |
| XA5, WA2 | Moving a project whose own folder is on the `PATH` | A bug, `moved-project-on-the-path` |
| XA6 | What a pack runs from | Text, and the fixes by which `pack` refuses what would not run |
| XA7, XA8 | Losing one of the two coordinators with many workers | Text. Neither can tell that from a cut, so going on would be unsafe. |
| XA9 | When workers exit | Text: by ssh, by hand, and with a standby |
| XA10 | 1 ms | Text. The limit is a window's, in `Stride`. |
| XA11 | `--no-rebalance` | Text |
| XA12 | Notice with a full disk | Text, after a run: the worker went on working, and exited with 0 when the run was complete. |
| XA13 | `crash/` with a standby | Text |
| XA14 | `resume` on one side of a cut | Text, in the standby's limits. It is the user's order, and both sides give the same results. |
| XA15 | Workers' exit statuses | Text |
| XA16 | The reference's time | Measured again |
| XB1, XB5, XB16 | Figures and lists in the changelog; the CPU; `ecn`; ports | Text |
| XB2 | Linux's hosts in one process | Text |
| XB3 | Playing an endless flow again | Text. The reader already did. |
| XB4 | `cd /experiment/../lib` | Fixes, which `files.md` describes |
| XB6, XB7 | Routes between planes, and inside a host | Text, after a run: at an `internal_rate` of 1 Gb/s, 1,000 bytes took 8.5 µs between two NICs either way, and no time to a NIC's own address. |
| XB8 | The ideal of sockets beside RDMA | Text. All players of a run have one ideal, so that they can be compared. |
| XB9 to XB13 | What the flow list follows; `{flows}`; verbs' costs; overrides; what is free | Text |
| XB14 | `xsave` | A fix: AVX-512's registers have one place on every CPU |
| XB15 | Calls that succeed though unsupported | Text, with WB9 |

Shortening the manual had also lost 22 promises, WA1 to WA12 and WB1 to WB10. Twenty are back, each after a look at its test or its code.

- WA1 is not: the digest still leaves out `carried.csv`. That file follows `traffic.measure`, which is promised to change no digest, so both cannot hold. The changelog now says so.
- WA2 is XA5.
- WB9 did not hold for `IP_RETOPTS`, whose entry had no remark. It has one now.
- `accept` at `EMFILE` and the summary's entry for `completions.csv` had no test, and have one now. WA3 was tried by a run, and only the standby's side of it has a test.
