# Starting MPI

**Problem.** Users had to copy a socat launcher from a test. Open MPI's start on 64 ranks was serial, and took 0.7 core-seconds and 70 MB a rank, of which 55 were unexplained.

## What it was

| Cost | Cause |
|---|---|
| The serial part | Before each launch `mpirun` closes every descriptor up to its limit, and a host's is a million. That made 66 million calls on the first host. |
| 53 MB of each block | UCX's pools of 6, 38 and 20 MB. It writes a header into each buffer, so four pages in five have under 64 bytes that are not zero, and most of the rest are zeros. A real machine pins them all. |
| The rest, of 30 core-seconds | Translated code 7; faults in those pools and their release 5; one checkpoint of them 4; round trips to the worker 4; the runtime 3 |

## The launcher

| Option | Verdict |
|---|---|
| A PMI server, with no `mpirun` | It would spare a daemon on each host. But Open MPI 5 speaks only PMIx, and users would lose `mpirun`'s options. |
| Placeholders for an entry's ranks | A script's own `{rank}` would be filled in from then on. |
| A lower limit of descriptors for all programs | It would break servers that rely on today's. |
| **A remote shell, and variables that name it** | Chosen. It works with Open MPI 4.1 and 5, and with MPICH. It lowers the limit for its own children. |

## Measured

64 ranks that only start and end, on four cores of a busy machine, one run each. **The gain is the launcher's and not the emulator's.**

| | Seconds | Core-seconds | GB |
|---|---|---|---|
| socat, on 66127a4c | 42.2 | 54 | 4.3 |
| The launcher | 14.1 | 28 | 4.6 |
| With UCX's receive queues at 256 | 10.3 | 20 | 2.9 |
| And its pools growing by 128 | 9.9 | 20 | 2.0 |

**The aim of 0.4 of the memory is missed with UCX's own settings,** since the program itself writes three quarters of it. Only a store that packs sparse pages of a running host could reach it, which we did not build.
Shorter queues change what a burst does, so the launcher does not set them.

With the last row's settings, an all-reduce of 1 MiB on 1,024 ranks took 328 s on those cores, and 58 GB, and verified.

## PyTorch

PyTorch 2.14 trained on Gloo across 16 hosts in 114 s on eight busy cores. Of 160 losses, 140 equalled those of a native run that was held to AVX2 in all six decimals, and the rest differed by at most 2.3 parts in ten million.

Its import set off the notice on polling, since Python's `stat` and `lstat` count as calls that only look. The notice now needs five seconds in a row in which some host makes such calls nine times in ten.
