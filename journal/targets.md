# Targets

| Bugs | Known | Fixed | Open |
|---|---|---|---|
| Listed, rank 1 | 98 | 95 | 3, each fixed in part |
| Listed, rank 2 | 151 | 146 | 5 |
| Listed, rank 3 | 42 | 36 | 6 |
| Listed, rank 4: speed alone | 6 | 0 | 6 |
| Found since | 117 | 99 | 18 |

The README lists the open ones, with four older known issues, which were not tried again. Some listed cases show only the fixed part of an open bug.
`transmit-stamp-precedes-the-wire` gives no verdict once it is fixed, and `tests/e2e/rdma/test_beside_sockets.py` replaces it.
The commits of 05d98b26 are gone; f92a4793 keeps its tree.
On 05e8f988 the whole reference on four workers went through a kill, a notice and a takeover, verified, and had the undisturbed digest, 9f8c0c6f.

- **Open regressions of model 9:** `upward-search-stops-a-sound-run` and `making-a-scratch-file-stops-the-run` (ee967628), `load-after-atomic-waits-for-a-stranger` (e468e5d2),
  `flapping-links-stall-the-launch` (4ef36357), `draining-handler-takes-minutes`, `bound-sctp-falls-to-1500-bytes` (adbcba08) and `earlier-pack-loses-its-environment`, which has no script.
  Those fixes stay, since each ended a silent wrong result or loss.
  `cd /experiment/../NAME` now stops a run, though it worked in 0.3.0.
- **No fix found, by reading:** `collective-start-off-by-ack` and `two-programs-one-class-abort`. A fix of `nscc-beats-its-ideal` was written, but not run, and is not in the tree.
- **No attempt:** `checkpoint-unshares-forked-memory` and `shared-page-spoils-both-checkpoints` ([designs](leads-recovery.md)), `own-dmesg-mixes-with-kernels`, `refusals-not-named`,
  `watchdog-follows-machine-in-kernel`, `pop-and-call-loop-meets-watchdog` and `replies-offered-before-they-could-begin`.
- **No independent test yet:** model 9's fixes of recovery and the report, what landed after f273be25, and the fixes of `sendfile-waits-for-its-own-lock`, `tcp-writers-leave-the-core-idle`, `swift-collapses-under-flowlets` and `pack-refuses-a-virtual-environment`.
- **Less strict, by a second reader:** `test_paths_above.py` now uses `cd -P`, and `test_pauses_and_paths.py` waives two checks of coverage beyond its five seeds. Tests that changed after f273be25 may have had no second reader.
- **Repeats:** many new tests ran fewer than 20 times, and some unit tests were not seen to fail without their fix.
- **Not done:** the training step through a kill, a notice and a takeover; the manual's conflicts and lost promises; the leads that the three pages on them mark so;
  the peers of `hpcc` and `swift`, though our side was measured again; the 199 ms of `docs/training.md`; model 9's cost in speed.
  The simulation passed 10,000 new seeds of each of eight schedules, but under the sanitizer only 2,000 of each of two.

## Remainders without a script

- A standby that returns with an empty disk while the votes are in doubt must wait, for safety. One that is away for over a failure timeout after the end aborts in its own folder.
- When all workers leave on notice, the output folder is the only copy until one joins. After a cut in a move, the newcomer rests for ten failure timeouts.
- With a player that reads only `{flows}`, a lagging rank passes on a ring's first pieces while it computes, and a tree after a computation can be a round trip late. After a late acknowledgement, a pipeline's first stage skips backward passes.
- Receives with a few nanoseconds of computation between them can pass the limit on waits.
- Two HPCC flows can settle at 2 to 1. DCQCN's increases follow each NIC's own rate. Under lossy faults a late sprayed packet can be repeated. A transport's default `parameters` are not in `experiment.yaml`.
- Inside a host, sockets can lead their share beside RDMA by 64 KiB and four bus delays' bytes. An interface counts a packet when it hands it to the RDMA NIC.
- Spinners that share a lock make every round. `shm_nattch` does not count the pieces into which `mprotect` has cut an attachment.
- A disk image that is cloned after the launch may pass for the same machine.
