# Promises that the manual had weakened

A model compared the manual of be98bc9b with those of earlier releases, and found 33 places where it promised less. Some followed a failing test, some a new design, and most a rewrite for brevity (4e778139).
A model then held each against the code of model 17, at d7601915. A promise that the code keeps is in the manual again. One that it does not keep is a known issue, unless users gain by the change, and then the changelog says so.

*Ran* is a small run made for this. *Test* is an existing test that was run for it, once. *Read* is the code, its tests or the journal alone.

## Dropped for brevity

| Promise | State | Checked |
|---|---|---|
| With one state folder, the two checkpoints share no file | Restored | Test of the writer; read when it is asked to |
| An argument shows no folder, and no private file in `/etc` or `/run` | Restored | Ran |
| A native run's `completions.csv` is never shown | Hidden unless `show` names it, as the manual before the rewrite said too | Ran |
| Private files' hashes stay closed | Kept. The manual now closes the whole output of a run that uses one. | Test |
| A module that writes over its host's state fails the run by that host's name | Restored | Ran, with and without a shared process |
| A run that `report` gets twice counts once; two sweeps' other differences are named | Restored | Test |
| A damaged run makes its sweep exit with 1 | Restored | Test |
| Goodput's figures count only pairs that have flows | True only of Jain's index. The changelog lists the old rule as wrong, since it left out other programs. | Read |
| Libraries of `LD_LIBRARY_PATH` and `LD_PRELOAD` are pinned at the launch | Restored. One that only `dlopen` names is not, nor was in be98bc9b: rebuilding it aborts the run by name, and the manual now says so. | Ran |
| `pack` refuses an absolute RPATH | Restored | Test |
| In every collective, a rank passes nothing on before it has entered the iteration | Restored | Test of the six flat algorithms |
| Memory that is taken from the NIC is left alone, and holds all that was acknowledged | Restored | Test |
| A selective window that is too small for its path fails the run | Restored. No test in the tree looks for that message. | Ran: `swift`, packets of 256 bytes, 400 Gb/s, links of 1 ms |
| A bad name or value in `nic_log` fails the run | Restored | Ran |
| A `static_rate` below the NIC's is refused | Restored | Test |
| The upper switches' promise holds whatever the hosts send | Restored | Test |
| Cut by pods, ToRs pause at no cost | Restored | Ran: 113 windows with 139 pauses, and with none |
| A deadlock that a dead link ends is reported | Restored | Test |
| Refused: a size file with a built-in name, `trim` where all is lossless, `replay --program` with a foreign library, an htsim switch that does not reach all below it | Restored | Ran |
| Refused: an `after` cell that could be one id with a blank | Restored | Test |
| The work after SIGTERM has exact bounds | They stand in [the journal](end-of-a-program.md#the-bounds-in-full), to which the manual links | Read |
| `crash/` has the files of hosts that wrote after SIGTERM | Restored | Ran |
| Restored processes share their common pages | Restored | Test |
| Times do not follow the length of Slowlight's path | Kept. The manual says that where it is installed does not count. | Test |
| A command under `> >(tee log)` exits at once | Restored | Test |

Five more of the 33 were restored by f8b35277, and not checked again here: a standby's reading of its folder, the last copies at a notice, `verify`'s checks of traces, the time of a takeover, and spares that cannot work.

## Weakened after a failing run or test

| Promise | State | Checked |
|---|---|---|
| Reordering causes no repeats | `ndp` keeps it. Sprayed `transport` still repeats 377 packets: the known issue `sprayed-transport-repeats-unlost-packets`. | Ran; test |
| The grid's misses are a closed list | Not kept: the known issue `grid-misses-by-more-than-the-manual-says`. `ndp` at 800 Gb/s and 200 µs takes 1.00 times its bytes' time again, though its host drops packets. | Ran those two cells |
| The summary's `polling` is the same in every run | [Fixed](bugs/polling-count-follows-epochs.md) | Test |
| Flows get 0.5 to 1.5 times their fair share | Not kept among unequal NICs: the new known issue `rdma-laws-favour-faster-nics`. The manual has the figures again, and the script's `--timeout 10`. Its remedy of equal increases proved only partial. | Ran eight drawn patterns |
| The NIC's `hpcc` has the guest's law | Changed for a gain: the guest shares better, and the NIC stays the published law. It passes those eight patterns. | Ran |
| Two programs that must both play a class are refused | Restored, for two that name it, are bundled or are the same command. Two others may be a sender and a receiver, and fail the run only if both report a flow. | Ran two bundled ones; read |
| Simple loops are skipped at any `call_cost` | Kept, [also on a counted CPU](bugs/counted-cpu-skips-no-free-calls.md). | Ran |
| Traces take at most 51% longer than in LogGOPSim | The wider bounds are of further schedules, and the manual now says which are `rdma`'s | Read |
| `plan` predicts a job's time | Changed for a gain: the figure was too low, and is now called a least time | Test |
| An aborted run's tables are whole | Changed for a gain: a UDP player's last cells are empty, where they were too low | Test |
| The RDMA transports are within 4% of their peers | Four figures miss by 5 to 14%. For `dcqcn` and `swift` that follows from mended laws, and for `nscc` from recycling each packet's path. | Read |
| A worker whose own firewall drops long packets holds up nothing | [Fixed](bugs/own-firewall-sometimes-still-stands.md) | Test |

## Weakened by a design

| Promise | State | Checked |
|---|---|---|
| Time freezes when any worker fails | Kept again, and the README has no exception. For one that sits out it takes 0.75 s. | Test, of a pause |
| The digest leaves out only `carried.csv` | Changed for a gain: it leaves out players' goodput reports too, so measuring moves no digest | Ran |
| A standby has its results from the takeover on | Changed for a gain: the takeover is quicker. Its test now demands that commits beyond any damage survive. | Read |
| `report --figures` removes no file | Changed for a gain: it removes the last report's, and no others | Ran |
| No trace beats its ideal | Changed for a gain: a rank no longer idles beside a ready computation | Read |
| Threads on counted cores have no stated cost | Changed for a gain: a right order of memory, at ten to a hundred times the wall time | Read |
| The partial table does not lag; a waiting flow takes 8 bytes of the coordinator | Changed: a few epochs, and 32 bytes | The manual alone |
| A sweep goes on in a moved project on the `PATH` | [Fixed](bugs/moved-project-on-the-path.md) | Test |

## Not reached

- The dilations on 32 cores, which the manual gives as 615 for 500, and 1,045 for 940 on 16 causal workers. Only both releases in one sitting could tell a regression from another day.
- The other simulators were not run again, and `plan`'s error on 64 machines was not measured again.
- The rest of the grid, and the 54 fixed cases of fair shares. `sctp` on Linux repeats 12% of its bytes at 10 ms where it once lost only acknowledgements, and nobody has examined why.
- No fix was tried for the two new known issues.
