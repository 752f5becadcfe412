# Targets

Of the bugs of be98bc9b, its speed, and models 15 to 17. Earlier ones are in the pages on [be98bc9b](targets-of-model-14.md), [abcc1e7c](targets-of-model-10.md) and [0efd1d1c](targets-of-model-7.md).
Each fixed bug has a page in `bugs/`. [The README](../README.md#known-issues) lists the open ones.

## Speed

[The whole run's page](the-whole-run.md) has the tables, and what stands in the way.

| Case | Target | Result |
|---|---|---|
| The whole run over its rounds times a bare round | 1.2 | **Missed:** 1.22 by the bare rounds beside it, and 1.39 by the sitting's median. be98bc9b had 1.34 and 1.57. It took 538 s for 613. |
| Set-up, gaps, shifts, results and `verify` | 70 s | Met: 62 and 60 s, for be98bc9b's 85 and over 95 |
| Waiting for the last tenth | 200 s | Met in the last run only: 187 s, for 236. An earlier build had 253. |
| `committed/` | 6 GB | Met: 3.8 GB, for 12.5 |
| Six power cuts; a cut of four machines | The replayed work and 20 s | Met once each: 15 s and 24 s. Both came soon after a checkpoint, and be98bc9b took 24 and 22. |
| [The incast on several workers, over one](hot-partition.md) | 1.1 | 1.02 to 1.10, but no better than before our change |
| [Untuned RDMA loads](untuned-rdma-loads.md) | 1.5 times as fast | **Missed:** 0.96 to 1.17. Their profiles are flat. |
| [Sparse TCP on seven threads](crews.md) | 1.3 times the CPU | **Missed:** 1.4 to 1.5, from 3.9, and no slower |
| The reference and the step | No slower | Level, as far as can be told. See below. |
| One decider | In place of four | The `Sizer` stays apart. No gain is shown on real machines. |

Against be98bc9b on 32 cores, alternating, with each build's own guests, on ad9cdea7: `bench/run.py reference-10ms training-25ms --seed 73016`. Only in the last round were no cores stolen.

| Case | be98bc9b, s | Model 16, s |
|---|---|---|
| `reference-10ms` | 9.9, 12.1, 9.6 | 14.1, 10.3, 9.2 |
| `training-25ms` | 23.0, 23.9, 13.3 | 14.9, 17.3, 13.7 |

Two other sittings had the step 0 to 6% slower, for a reason that we did not find.
Digests follow the player's binary: that of 03d19ffa gives others than be98bc9b's and today's, on every build that we tried. With one player, the builds before and after the speed work agree.

## Counts

With model 17, **30 bugs are open: 12 answer wrongly,** six crash or hang, and 12 break another promise. Each has a script or a test, a line in the README and a page in `bugs/`.

| Bugs | Fixed | Open |
|---|---|---|
| The 30 of 43231de0 | 9 | 21, and a remainder |
| Its six known issues without a script | 6 | |
| 13 finds of three independent tests of it, at least three of them caused by earlier fixes | 12 | 1, and a remainder |
| From repeated fault tests, the manual's figures, loose ends and leads | 13 | 2, and a remainder |
| 9 finds of three independent tests of the new fixes, **three of them caused by those** | 7, one by undoing a fix | 2, and a remainder |

So **the latest independent tests still found new bugs.** The check of a record against the promises [found none](last-checks.md).

Between model 16 and 43231de0, 26 of 41 were fixed. Seven independent tests found 39 more, 20 of them caused by fixes, and 34 of those were fixed.

Model 16 had 41 open, of which 4 answered wrongly. Of the 61 of model 15, 21 were fixed, and `nscc-collapses-in-a-wide-trimmed-incast` was closed as the protocol's own.
Three independent tests by models found 13 bugs in those fixes and the speed work, **nine of them regressions.** All 13 are fixed, as is a deadlock that the simulation found at its seed 275.
A short test of those mends found two holes in them, which are open.

These are the counts of model 15:

| Bugs | Rank 1 fixed | Rank 2 fixed | Rank 3 fixed | Open |
|---|---|---|---|---|
| The 198 cases of be98bc9b | 81 of 81 | 63 of 85 | 24 of 32 | 30 |
| Its 18 known issues | | | | 15 |
| 72 new finds | 7 of 7 | 33 of 39 | 16 of 26 | 16 |

Of the new finds, 38 came from three independent tests of be98bc9b by models, one from CI, and 33 from five independent tests of the fixes.
**The fixes caused 25 of those 33, wholly or in part.** Two of the 25 are open: `finished-ranks-crash-voids-the-job` and `bare-spin-between-processes-is-slow`. Each is smaller than the bug whose fix caused it.

Of the 499 scripts of earlier bugs, 497 were right on 1d4ad43e beside a run of CI. The other two were right three times each on a calmer machine.
On cec4cace, 266 of the 270 scripts were run, and all gave what the README says but [`old-linux-run-without-epochs-is-failed`](bugs/old-linux-run-without-epochs-is-failed.md). The four largest were left out.

## Fixes that failed

| Bug | What happened |
|---|---|
| `sprayed-transport-repeats-unlost-packets` | Four rules were measured. The only one with no needless repeats makes an incast 13 times as slow. Trains of probes still repeat on 8 paths, and make repairs under heavy loss 100 times slower. |
| `stamps-around-work-fail-the-run`, `rdtsc-rate-is-wrong-across-free-work` | [An argument](timing-ones-own-work.md#why-no-rule-covers-every-order) says that no rule exists while computation is free. |
| `moved-project-on-the-path` | Its fix made an environment in the project compile its modules again, and a script miss its folder. It was undone. |
| `sctp-pays-start-up-at-time-zero` | The attempt failed, since usrsctp starts a thread. |
| `module-that-stamps-its-work-gets-it-free` | Paying every 16 reads holds the kernel: another core's `recv` took 703 µs for 0.6. |
| `sequence-on-a-shared-core-stores-early` | Giving the sequence the whole core starved the thread that shares it. |
| `long-pause-outlasts-ready-connections`, `hpcc-still-waits-after-a-long-pause`, `waiting-flow-gets-no-nudge` | A late `rdma` receiver's nudge mended them, but dropped packets in runs without a pause, and was undone. A longer lead of `tcp`'s connections moved such runs too. |
| `detours-beat-a-graphs-ideal` | Counting longer paths wherever the links form a dragonfly gave a triangle slowdowns of 9.9. |
| `stop-outlasts-slurms-notice`, `fixed-address-meets-host-state`, `endless-loop-takes-hours`, `qdisc-set-by-tc-meets-raised-buffer`, `static-verbs-refusals-are-unnamed` | Each attempt broke something else, or missed a case. The first is the likeliest to succeed. |

**Three wrong answers have had no built attempt at what remains of them:** `flipped-length-is-committed`, whose page argues that no check at a link's ends can do, `late-ring-readers-load-is-off` and `twice-forked-reader-is-late-unnoticed`.
Nor have `stuck-standby-outlasts-a-lost-folder` and `tied-calcs-go-by-rows`.

## Remainders of fixed bugs

These have no script. Their bugs' pages have the details.

- A pack of an earlier build does not name its stand-ins, so with other settings its runs can still read one as an empty file.
- An earlier release's folder that is run again with unchanged settings keeps the gaps of its listings, as that release had them.
- `verify` passes some forged values of `after` in `job_flows.csv`. A player that first sends flows inside a Linux host by verbs, and later tiny ones by sockets, is not refused.
- A recovery that begins within a heartbeat of a takeover counts as one with it. A standby that is killed just as it takes over needs `resume` by hand.
- A connected UDP socket that is bound to no address keeps its datagrams on the model's stack, and loses them to a later `SO_REUSEPORT` group on Linux 6.12.

## What the fixes cost

Model 17 (23561a0c) against be98bc9b on 32 cores, alternating, with each build's own guests: `bench/run.py reference-10ms training-25ms --seed 41017`. Cores were stolen in the runs with a star.

| Case | be98bc9b, s | Model 17, s |
|---|---|---|
| `reference-10ms` | 14.0\*, 10.1, 10.7 | 11.3\*, 13.8\*, 9.7 |
| `training-25ms` | 25.6\*, 14.4, 14.3 | 20.3\*, 16.7\*, 13.9 |

The calm runs are level, but model 17 had only one. The medians' ratio is 1.22, inside be98bc9b's range.
Against model 16 (5fd62fc9), on 18eea171 with seed 42017, the digests were equal and the medians' ratio was 0.94. In the calmest round the reference took 10.5 s for 10.0, and the step 16.9 for 16.2.

- **`verify` of the training cut takes 3 s for 1.3,** probably since it draws a job's flows again. That was not measured on the whole step. The peak of memory was 3.6 GB for 2.3 on 23561a0c, and 2.3 again on 18eea171.
- A counted CPU stops at backward calls. Code with many calls took 1 to 10% longer to emulate, within the noise.
- `carried_load` is null in most short runs of UDP players on a counted CPU: 11 of 13.
- Off ext4 and XFS with reflinks, a power cut just after the end can again turn `complete` into `running`. The manual had promised that only for ext4.
- With `--listen`, `status` gives no `committed_ns` for ten minutes after a lost folder. After a tie a standby says `detached`, and not `aborted`.
- The names beside a shown file reach the workers and the identity, and a pack has the names in the folders that Python lists.
- `ib_read_bw --use_hugepages` and the like now need `host.huge_pages`. A run may recover 20 more times before it aborts.

Model 15 against be98bc9b on 32 quiet cores, alternating, with each build's own guests, on cec4cace: `bench/run.py reference-10ms training-25ms --seed 51015`.

| Case | be98bc9b, s | Model 15, s |
|---|---|---|
| `reference-10ms` | 11.0, 9.2, 8.9 | 10.1, 9.6, 9.3 |
| `training-25ms` | 16.0, 14.2, 13.3 | 15.3, 13.3, 13.2 |

So the reference is about 4% slower in the two calm rounds, and the step is level. These others are single or noisy runs on a busy machine:

- Players now count their new bytes in every run. `minimal` takes 1.16 to 1.58 times the CPU. **be98bc9b's `transport` binary takes 1.28 times,** probably since it now writes those rows, so a comparison with that binary on both sides is not like for like.
- `rdma` keeps more receivers ready: 363 MB for 107 on 128 hosts, before a later change of that lead.
- Under PFC with spraying and `dcqcn`, `rdma` keeps its long timeout. The worst flow went from 8 to 134 ms.
- A bare spin lock between processes takes about 18 times as long to emulate.
- A coordinator that stalls for over 0.75 s stalls the run. After losses that look like a lack of memory, a recovery waits for the lost workers.

The interface grew where a fix needed it: `run --or-resume`, `--set` for a sweep's folder, the record `defaults_taken`, and columns of `loads.csv`, two of which are renamed.
A refused `resume` now keeps what it has mended, where it used to promise to leave the folder as it was. That promise was kept by deleting.

## What no independent test has tried

- The last mends: 9b381955, fb85301c, 9a4dade9, 353d6b41, 461915f5 and 18eea171, and the undoing in 8e7087f6.
- Only read, or not reached: 0b485010, c5f1fc02, a86c6070, 1ffc310c, dcf972cc, 7585ae54, 8ffb51b5, 15886258, 19c58cee, 762583a2 and 6d91c29c.
- Legs that turn deaf, gdb on a kernel's payload, `rdma` beyond a million flows, PyTorch, MPICH, BPF since model 16, epochs over 4 GiB, real cgroups' limits and a real Kubernetes.

Some new tests were repeated fewer than 20 times, and about ten were never seen to fail without their fix.

## Tests that are less strict than they were

[Most are restored](strict-tests.md), and that page lists the edits that loosened others. `stopped_player` is still loose, and `test_standby_damage.py` flips a bit where it truncated.
The edits to the tests of listings, of Linux at 800 Gb/s, of perftest's huge pages and of the bus have had no second reader.
Paced tests assume that they strike before the run ends. At a load of 150, two takeovers took 8.2 and 8.5 s where their tests allow 8.

## The earlier bugs' scripts

On 39a7c781, all 499 scripts of earlier bugs were right, and 188 of be98bc9b's 198. The only later change of the product is 18eea171, on which the scripts of ideals and graphs were right again. Of the ten others:

- Four are open bugs. One needs HomaModule, and one was right once `transport-dpdk` was built.
- `replay-keeps-a-slow-machine` missed its 27 s under load. It was right in four later runs, three of which relieved the worker in 17 to 20 s, as 43231de0 does.
- `second-power-cut-ends-sitting-out` waits for a restore that an idle worker's loss no longer needs. `on-failure-abort-goes-on` at times kills an idle worker's unused zygote, and no guest. The last is [explained](bugs/old-linux-run-without-epochs-is-failed.md).

## What the targets still lack

- **Storage.** Each disk call is failed in turn by a harness of its own, on the real code, and not in the cluster's simulation.
- **Machines.** The recall of resting workers has no test in CI. The test of 4 GiB only checks that the limit is gone. [Four unexplained failures](loose-ends-of-machines.md) did not recur.
- **Hosts.** The check that nothing reads the clock while a thread owes has no test of its own. The guesses about `rdtsc` stay.
- **The manual.** Fidelity was [measured again](fidelity-of-model-17.md), but for the counted CPU, LogGOPSim and ConWeave. The times of whole runs and of many machines are [of earlier models](speed-of-earlier-models.md).
- **Loose ends of be98bc9b.** A flipped bit that crashes a worker was not reproduced, and several small leads were not tried. A stalled collective's median slowdown is still near 1, though its tail and its job are infinite.
- **Promises.** [The last check of a record](last-checks.md) covered 297 of 439.

## Noticed and left alone

[Those of be98bc9b](targets-of-model-14.md#noticed-and-left-alone) stand, but for what the pages in `bugs/` have fixed. Remainders that answer wrongly are in the README. These are unconfirmed or small:

- **Storage.** Backups that mix two histories of one run across joined files are untried. A drained worker may exit with 1 for a damaged segment of an old branch. A quota that `fstatvfs` does not show is noticed only when a join fails.
  A `resume` that still waited for workers, with a standby calling, once stood for 20 s after SIGTERM.
- **Machines.** Spreading by process ids ignores a worker's own threads. Full disks on three idle workers cost six recoveries. A worker that is given notice while `resume` waits stays until `--join-timeout`. Checkpoints come at most every second epoch.
  Two tests of many machines stood for over five minutes at a load of 150, unexplained.
  A worker that returns waits for a due checkpoint, and a vacant partition is not filled while another sits out. A second loss in new work still spreads the hosts over robbed machines too.
  At a load of 200, 3 of 20 runs replaced a sound worker that had really been slow for seconds. `test_many_separate_machines_are_levelled…` failed once under overload, and its log was lost.
- **Hosts.** `mpi` fails if a host dies before it has greeted the first. A spin on a packet ring without `pause` meets the watchdog on the free CPU. On 131,648 hosts with nine active, `transport` and `tcp` finished no flow in 40 s, once.
- **Stacks.** [HomaModule from a fast host to a slow one](homa-on-unequal-links.md) overflows a port. If `tc` drops a packet whose copy is read, whole datagrams are logged as discarded, but fragments are not.
- **Results.** One `ndp` incast of 32 is 13% slower than with model 16, and all are quicker than with 15.
  `verify` holds a packet to a range, and not to one time, where a drawn `rate` fault may change under it. It skips the links' stored sums if any segment is of an earlier format, or closed to its user.
