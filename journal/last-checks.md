# The last checks of model 17

## Faults on separate machines

**The question, which one machine cannot answer.** Do a wave of power cuts, a partition and a takeover leave the undisturbed digest, when each machine has its own kernel, disk and network?
Processes on one machine share a page cache and a clock, and never sit out for the same reasons. The smallest cluster that answers it has 16 workers, a coordinator and a standby, of two cores each.

The load was `tests/faults/experiment.yaml` with 16 pods, on 4809cad3, with epochs joined 20 at a time: 5.25 million packets, and a witness on each host. The machines were virtual, and 2 ms or more apart.

| Run | Faults, in order | Recoveries | Result |
|---|---|---|---|
| Strict, on all 16 | Six power cuts in 10 s; four machines cut off for 20 s; the coordinator's power | 8 | The undisturbed digest |
| Causal, with 4 to 10 at work | Six power cuts in 9 s; four machines cut off for 20 s; the coordinator cut off with three workers | 8 | The same |

The standby finished both. Both verify, and `tests/faults/check.py results` holds for both. The clocks were not watched from outside.

## A record against the promises

A model that did not write the code wrote its own checker. On 43231de0 it made about 490 runs with 3,400 faults, among them 104 takeovers, 1,266 shifts and 35 faults at machines that sat out. 19 runs had over 500 epochs, and 19 were too slow to finish.
It found nothing.
On 39a7c781 it made 133 more runs on several workers, with 1,003 faults, and checked 295 ids. It raised one alarm, which was its own: it had killed the coordinator that a new standby was to follow, and that standby gave up with `detached`, as the manual says.

It covered up to 297 of the 439 promises that a model had listed from the brief and the manual of be98bc9b, most by one clause only:

| Section | Ids |
|---|---|
| B, T | B1-6, 9, 12; T1-3, 6-11, 13-15, 18, 21, 22, 25 |
| F, Y | F1-3, 5, 9-15, 17, 18, 21-31, 33-35, 37; Y1-16 |
| C, S | C1-3, 7, 9, 12, 13, 16; S1, 3, 4, 7, 9-12, 16, 20-22 |
| R, U, E | R1-24, 27-31; U1-8, 10, 11; E1-11, 13-20, 22-30 |
| W, N | W1-13, 15-17, 19, 20, 22-24, 28; N1-12, 14-24, 26, 27, 29-34 |
| P, K | P1-9, 11, 12, 14, 15, 17-20, 22-33, 36, 37, 40, 42, 43; K1-8, 10, 13, 15, 16, 18, 20, 21, 28 |
| Others | G1, 2, 4-6, 8-10, 12-14, 20; D1-3, 5, 12-14, 18; O1, 10; X2, 7; V1-3, 7; L1, 7; M1, 2; H1-7 |

It was not shown to catch any known bug. Its check of freezes passes on be98bc9b too, which has such a bug. It tried no hung disks, lack of memory, ssh, Slurm, gdb, DPDK or BPF, and no figure of speed or fidelity.

## Installing

- From a fresh clone, as the user `nobody`, `make run` and `make test` passed on 0d969a67. On 18eea171 the first passed, and the second showed [a test that had rested on a bug](bugs/pop-and-call-loop-meets-watchdog.md), which was then replaced.
- The `.deb` of 18eea171 was installed where the source and the build could not be seen. As `nobody`, it ran 2 ms of web search on the 4,096 hosts, verified them and wrote the report.
- The three tests under a real Slurm passed on 0d969a67.
