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

With model 17, 30 bugs are open, of which 11 answer wrongly. Six more lines in the README have no script.

| Bugs | Fixed | Open |
|---|---|---|
| The 41 of model 16 | 26, and one that no longer showed | 14, five of them in part |
| 17 finds of three independent tests of model 16, eight of them caused by earlier fixes | 16, one in part | 1, and a remainder |
| 22 finds of four independent tests of the new fixes, **12 of them caused by those** | 18, two in part | 4, and a remainder |
| Remainders that had no script | Most | 6, now with scripts |
| From the [weakened promises](weakened-promises.md) and the loose ends | | 3 |

So the wrong answers rose from 4 to 11, of which four were remainders before. `late-tcp-reader-beside-another-program` is a regression: be98bc9b gave no figure there.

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
| `pop-and-call-loop-meets-watchdog` | A fix passed, but cost 6 to 11% on code with many calls, in noisy runs. It was not kept. |
| `sctp-pays-start-up-at-time-zero` | The attempt failed, since usrsctp starts a thread. |

**These wrong answers have had no attempt that was built:** `module-that-stamps-its-work-gets-it-free`, `sequence-on-a-shared-core-stores-early`, `stored-listing-of-a-release-keeps-its-gap`, `long-pause-outlasts-ready-connections`,
`running-backup-draws-earlier-series`, and the three of late readers.

## What the fixes cost

Model 17 (df3b2e16) against model 16 (5fd62fc9) on 32 cores, alternating: `bench/run.py reference-10ms training-25ms --seed 91017`. Cores were stolen in the first round. The digests are equal.

| Case | Model 16, s | Model 17, s |
|---|---|---|
| `reference-10ms` | 9.8, 8.5, 10.2 | 16.9, 10.2, 10.2 |
| `training-25ms` | 29.8, 13.4, 15.0 | 29.6, 15.0, 15.1 |

That is level in the last round, and 12 to 20% slower in the second, where model 16 was quicker than in its own last. The CPU's warning (79931fe9) came later, and was not timed.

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

- The mends of the 22 finds in fixes: 0b485010, 5a511813, db0619d3, 76e13747, c2a7bf2e, 7bca8428, b0d70d44, 83744da1 and df3b2e16.
- Of model 17's fixes: legs that turn deaf, ssh, Kubernetes and Slurm, gdb on a kernel's payload, `rdma` beyond a million flows, cut goodput reports, spins on rings, and b2820808.
- PyTorch, MPICH, the report in a browser, epochs over 4 GiB, and real cgroups' limits. 164ac509, 1723b2fa and d4ce3863 were only read.

Many new tests were repeated 1 to 10 times, and not 20. Some were never seen to fail without their fix, though their bugs' scripts were. `tests/slurm` was not run.

The latest check of a record, on model 16, covered B1 to B6, T1 to T3, T6, T22, F1 to F3, F5, F9, F10, F12, F13, F23, F25 to F27, F30, F33, F37, Y5, Y8, Y11, R2 to R5, R21 and R22, in 78 runs with faults.

## Tests that are less strict than they were

[Most are restored](strict-tests.md), and the fault tests run in the default mode again, with joined epochs. `stopped_player` is still loose, and cuts between given workers still pass `--no-rebalance`.
The four tests that that page calls replaced have had no second reader, nor have the edits to the tests of listings, of Linux at 800 Gb/s, of perftest's huge pages and of the bus.
`test_standby_damage.py` flips a bit where it truncated. At a load of 150, two takeovers took 8.2 and 8.5 s where their tests allow 8, of which over 2 s were the replay. They take 6.0 s at a load of 40, as with model 16.

## Tests that fail now and then

Both failed once in a run of CI on 6f8bda40, at a load of about 100. Neither was changed.

- **`test_a_slow_worker_gives_way_to_a_spare` shows a bug of the `Decider`.** In CI the sound worker was replaced, twice. Of 20 copies on 24 cores, two named no worker in 150 s.
  There the hosts had left the stopped worker, which still held up every round, and both workers' `robbed` was high: 0.93 and 1.37. The `Decider` is that of model 16.
- **`test_joined_epochs_are_verified_and_mended_from_the_workers`** had the right results, but another line in `events.log` than it expects. The log was lost, and 14 copies on 8 cores passed.

On 6f8bda40, all 499 scripts of earlier bugs were right, and 189 of be98bc9b's 198. Four of the nine are open. One needs HomaModule, and one was right when it was run again.
`second-power-cut-ends-sitting-out` waits for a restore that an idle worker's loss no longer needs. `on-failure-abort-goes-on` at times kills an idle worker's unused zygote, and no guest. The last is [explained](bugs/old-linux-run-without-epochs-is-failed.md).

## What the targets still lack

- **Storage.** Each disk call is failed in turn by a harness of its own, on the real code, and not in the cluster's simulation.
- **Machines.** The recall of resting workers has no test in CI. The test of 4 GiB only checks that the limit is gone. [Four unexplained failures](loose-ends-of-machines.md) did not recur.
- **Hosts.** The check that nothing reads the clock while a thread owes has no test of its own. The guesses about `rdtsc` stay.
- **The manual.** Fidelity's figures were measured again only for HomaModule, before Linux's queue limits changed, and for a few cells of the grid. Whether UGAL's direct way can beat the ideal was not examined.
- **Loose ends of be98bc9b** that nobody has reproduced: a flipped bit in a checkpoint, a forged `job_flows.csv`, a deadlock that is reported late, escape codes that reach the terminal, and most of the small leads.
- **The last checks** are still to be made: a record against every promise, faults on 16 separate machines, a fresh clone as another user than root, and the `.deb`.

## Noticed and left alone

[Those of be98bc9b](targets-of-model-14.md#noticed-and-left-alone) stand, but for what the pages in `bugs/` have fixed. Remainders that answer wrongly are in the README. These are unconfirmed or small:

- **Storage.** Backups that mix two histories of one run across joined files are untried. A drained worker may exit with 1 for a damaged segment of an old branch. A quota that `fstatvfs` does not show is noticed only when a join fails.
  On XFS the last summary and its stand-in have one size, so rsync might keep `running`. By the code, project files with equal dates on another disk are not hashed.
- **Machines.** Spreading by process ids ignores a worker's own threads. Any `EAGAIN` that ends the program passes for a lack of threads. Full disks on three idle workers cost six recoveries. `status` lists a vacant partition. A worker that is given notice while `resume` waits stays until `--join-timeout`. Checkpoints come at most every second epoch.
  Two tests of many machines stood for over five minutes at a load of 150, unexplained.
  A worker that returns waits for a due checkpoint, and a vacant partition is not filled while another sits out. A second loss in new work still spreads the hosts over robbed machines too.
  On two crowded cores a sound member was twice replaced as slow. `test_many_separate_machines_are_levelled…` failed once under overload, and its log was lost.
- **Hosts.** `mpi` fails if a host dies before it has greeted the first. A spin on a packet ring without `pause` meets the watchdog on the free CPU. On 131,648 hosts with nine active, `transport` and `tcp` finished no flow in 40 s, once.
- **Stacks.** Two cells of `bench/baseline_grid.py homa` now drop packets, at no cost in time.
  [HomaModule from a fast host to a slow one](homa-on-unequal-links.md) overflows a port. If `tc` drops a packet whose copy is read, whole datagrams are logged as discarded, but fragments are not.
- **Results.** `plan` seems to leave out a costly start-up. One `ndp` incast of 32 is 13% slower than with model 16, and all are quicker than with 15.
  `verify` holds a packet to a range, and not to one time, where a drawn `rate` fault may change under it. It skips the links' stored sums if any segment is of an earlier format, or closed to its user.
