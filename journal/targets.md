# Targets

| Bugs | Known | Fixed | Open |
|---|---|---|---|
| Listed, rank 1 | 98 | 92 | 6, each fixed in part |
| Listed, rank 2 | 151 | 139 | 12 |
| Listed, rank 3 | 42 | 28 | 14 |
| Listed, rank 4: speed alone | 6 | 0 | 6 |
| Found since by independent tests | 71 | 55 | 16 |

The README lists the open ones, with the three older known issues, which were not tried again. On f4a886b4, 265 of the 293 listed cases with a script are right;
some of those show only the fixed part of an open bug. `transmit-stamp-precedes-the-wire` gives no verdict once it is fixed, and `tests/e2e/rdma/test_beside_sockets.py` replaces it.
Of the 191 cases of earlier rounds, 187 are right, and three need older builds that were not made. `full-disk-keeps-coming-back` exits with 1, where the release passes:
there are still two recoveries, but it also counts the lines of checkpoint copies that are now tried again.
The commits of 05d98b26 are gone; f92a4793 keeps its tree.

- **Open regressions of model 8:** `finished-benchmark-called-endless`, `finished-flows-hold-12kB-each`, and parts of `renamed-machine-cannot-resume` and `paused-coordinator-blocks-status`.
- **Worse, and not yet judged:** No test has a disk image that is cloned after the launch, which may pass for the same machine.
- **Failed attempts:** `shortened-path-misses-silently`. The other open bugs, and the open parts, have had no attempt.
- **No independent test yet:** the fixes of `rdma_cm`, Homa, and the report (dc5c6104, 738f3898) and of single calls (67c42778), and the fixes of the last regressions (7eaa89ae, 875f7273, and those of `verify-rejects-a-files-error-rate` and `player-with-the-lists-path-refused`).
- **No second reader yet:** the changes to `tests/cluster/simulated_succession.cpp`, where a standby keeps its identity through a reboot and workers may know dead terms.
- **Repeats:** the new tests of the baselines, the report, the fabric and `verify` ran a few times each, not 20. Some new unit tests were not seen to fail without their fix.
- **Not done:** the whole reference through a kill, a notice and a takeover; the manual's 32 conflicts and 22 lost promises; the leads; running the peers again for the changed laws;
  the baselines' wider grid; the simulation's full output disk, and its 10,000 seeds under the sanitizer; the seeded tests of inputs, threads, verbs, pauses, long traces and `means.csv`.
  Seed 1065 of `Simulation.so_does_a_run_whose_machines_return_late…` throws in the test's own `check_results`.

## Remainders without a script

- A standby that returns with an empty disk while the votes are in doubt must wait, for safety. One that is away for over a failure timeout after the end aborts in its own folder.
- When all workers leave on notice, the output folder is the only copy until one joins. After a cut in a move, the newcomer rests for ten failure timeouts.
- With a player that reads only `{flows}`, a lagging rank passes on a ring's first pieces while it computes, and a tree after a computation can be a round trip late.
- A run with a single player is not checked for flows without a program. Receives with a few nanoseconds of computation between them can pass the limit on waits.
- Two HPCC flows can settle at 2 to 1. DCQCN's increases follow each NIC's own rate. Under lossy faults a late sprayed packet can be repeated. A transport's default `parameters` are not in `experiment.yaml`.
- Inside a host, sockets can lead their share beside RDMA by 64 KiB and four bus delays' bytes. An interface counts a packet when it hands it to the RDMA NIC.
- Spinners that share a lock make every round. `shm_nattch` does not count the pieces into which `mprotect` has cut an attachment.
