# Targets

Each target of this round beside its result. The release is b8686d2. *Quiet* figures are from a 32-core EPYC of family 25 that ran nothing else.
*Busy* ones are from one of family 26 at one to four times its cores' load, and are rough.

## The known bugs

| Target | Result |
|---|---|
| Every case of a known bug is right | 188 of 191 at 5849825. One could not mount its disk, and was right three times alone. Two were regressions, are fixed, and were then right four times each. The other 189 were not run again. |
| The reference on four workers loses one, verifies, and has the undisturbed digest | Met at c72d5f8. Translated, one worker gives that digest too. |
| Replacing the guesses leaves `src/` 1,000 lines shorter | **Missed: about 880.** The five main commits give 988: goodput 546, the end of a program 224, size files 149, and lost runs and paths about 30 each. Later fixes added about 110. Listing runs and resolving paths exactly took nearly as much code as guessing had. |
| Baselines agree with arithmetic on a grid | The model's stack: 637 of 648 cells, before the last fixes; after them 320 of 324 for `transport`, `ndp` and `hpcc`. Linux: 60 of 60 drawn cells, without incasts of 1,000. `homa`: 43 of 45, with its module set for the network. Three bounds were widened after the first runs. |
| The model's DCTCP tail against Linux's | 6% off, from 15%. The rest is not traced. |
| `cpu_s` equals the system's count | 3 to 8% low on short runs (0.03 to 0.13 s), from 6 to 20% |
| A path gives the native file, or stops the run | **Not quite.** `cd /traces` still finds a shown `../traces`, since it is the same call as `cd /experiment/../traces`. Some shortened paths into `/tmp`, `/etc` and `/bin` miss silently. The manual states both. |

Noticed, and left alone:

- `homa` with its module's defaults is eight times too slow or worse on some networks, and nothing says so at run time.
- `tcp` and `sctp` time out needlessly in incasts of 1,000 at 10 Gb/s (1.24 and 1.43 times). `sctp` cannot keep up at 800 Gb/s, by over 100 times in such an incast.
- **Worse than the release:** `transport`, sprayed over a link at a tenth of its rate, ends 1.7 to 2.6 times later. Under 1 to 10% loss its mean slowdown is 3 to 11% higher; that is not traced. The new guests cost about 3% more a packet.
- Not measured again with the new guests: NDP against htsim, DCTCP's fairness, most of `docs/linux-figures.md`, and `docs/peers.md`.
- A handler that waits beyond the grace is only named. A program that meets the bound on work costs 2 to 4 s, or 19 s and 3.8 GB if it prints.
- `homa` reports whole messages, so its carried load was 7% low over 2 ms. A stopped run's identity may count files of its last, uncommitted epoch.
- Seen once each: two builds of one module folder collided, and HomaModule hit a kernel BUG at 800 Gb/s without GSO.

## The seams

| Target | Result |
|---|---|
| No completion time moves | Met. With the release's guests, 10 ms of the reference has the release's digest (two seeds). |
| The reference costs under 3% more | On 10 ms of it, quiet, in core-µs a packet: a973a1c over the release is 0.99 (medians 5.10 and 5.16, eight runs each). c72d5f8, which also has the counters, is 1.03 (6.44, 6.10, 5.83 against 6.18, 5.90, 5.87). The fabric alone costs 4 to 14% more a hop (busy). |
| 131,072 hosts verify, with one digest on one worker and four | Met: 56 s in 33 GB, and 67 s in 37 GB, on four cores, before the guests were rewritten |
| Folders of three releases verify, report and rebuild | Met for about 50 folders. Model 1's `drops.csv.zst` and `files.csv` differ from the originals, and in the one compared equal the release's rebuild. Old folders with Linux's stack cannot be replayed. |
| Compiling takes half as long | `make`: 21 core-minutes, from 46 |
| On two cores, `make run` takes about ten minutes, and `make test` ten more | 11.5 minutes (family 25, beside other work). `make test` took 9.5 more on a busy machine of family 26. One run each, with the packages installed. |

A few tolerances for old folders lie outside `src/earlier`: in `identity.cpp`, `second_copy.cpp`, `segment.cpp`, the report, and the switches of `verify::Rules`. `earlier/loads.cpp` repeats some lines of today's.
The engine still has one link for each host; `nic_of` and `host_of` mark the places. `Committer` still compares replays and judges crashes.

## The translator

It is off by default. [Its note](one-way-to-run-guests.md#what-remains) lists what remains. Gains are in CPU time, against the release's default and with its guests.

| Target | Result, translated |
|---|---|
| The reference, 2× | **Missed.** On 10 ms, quiet: 1.44× at a973a1c (4.01, 3.74, 3.41, 3.34 core-µs), and 1.27× at c72d5f8 (4.74, 4.63, 4.18). In wall time 1.35× and 1.14×. The second sitting was noisier; the difference is not traced. |
| The TCP player, 1.8× in under 5 GB | **Missed:** 1.37×, quiet, in 4.1 to 4.9 GB |
| Opaque, 1.6×; `rpcs`, 2× | **Missed:** 1.32× and 1.42× on 128 hosts, busy |
| usrsctp no slower | 1.03 times the CPU on 128 hosts, busy |
| Programs at most 2× slower | Computing only: Python 2.0, SQLite 2.1, Go 1.9, Node.js 1.4, Java 0.4 to 1.3 |
| `hpcc`, daily, the training step, Linux's stack, ngtcp2, `examples/programs/` | Not measured |
| 65,536 hosts with 32,768 process ids and 4,096 descriptors | Ran, in 29 s on four cores |
| Six known issues leave | None shows translated. They stay until that is the default. |
| A differential test | 900 random programs agree with single-stepping |
| Every program still runs | Fourteen runtimes give native answers. Eight end-to-end tests hold only for patched code. The fault tests, `reports` and `project` were not run translated. |

Noticed, and left alone:

- Beside a polling thread, translated computation takes virtual time: 284 µs against 10 ns in one case. It is deterministic, but should take none.
- If all hosts of a pack loop for ever, each runs to its own watchdog. A counting spin that awaits time beside a polling thread crawls.
- Bare spins are still found by steps. A lone translated host takes 650 kB, over a test's 512.
- In patched code, an unpatched `xsave` or `xgetbv` might see in-use bits that follow the horizons (read, not reproduced).
- Only AMD's CPUs have run it, or the switch without `XSAVE`.

## Machines that keep failing

Busy, over 20 to 30 s, alternating with the release. [The note](short-recoveries.md) has the runs.

| Share of progress | Release | Now | Target |
|---|---|---|---|
| A kill every 5 s | 13, 17% | 38, 56% | 50%: met once |
| A notice every 5 s | 17% | 73% | 80%: **missed** |
| A kill every 2 s | 0 to 6%, and aborts | 14 to 26%, or 0% on starved cores | Finishes: **not shown** |

Of random losses of eight workers in 256, 99.5% leave the checkpoint whole, with scripted workers; the target is 99%.
Not measured: kills every 10 and 60 s, and what the third copy costs a calm run. Not built: keeping anything across a recovery, quicker silence, the standby, giving way to a spare, and a full output disk.
A paused spare can delay a move or a checkpoint until the timeout while `status` says `running` (read, not reproduced). Real Slurm and Kubernetes were not run.

## A paper's evaluation

| Target | Result |
|---|---|
| Collectives within 2% of their closed forms | Met on 7 and 8 hosts, but for the large tree. That meets it only with `ndp`; `transport`, `tcp` and `hpcc` take 10 to 24% longer. |
| A windowed all-to-all on 4,096 hosts in 8 GB | Built, not measured |
| Counters are the same on any placement and after faults, and cost under 2% | The same. Their cost alone is not measured; see the seams' second row. Retransmissions are known only for the model's TCP. |

Not built: hierarchical collectives, the training step, traces, the other counters, figures, scenarios, a switch of one's own, and the artifact.

## Not started

Causal sync with PFC and the speed of many machines; RDMA and several NICs; counted CPU and DPDK; the last check of the promises. The manual has 43,000 words, against a target of 28,000.
