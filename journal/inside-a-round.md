# Inside a round

[The last profile](sixty-four-machines.md) showed that a partition's compute did not shrink with its share, and that the slowest took two or three times the mean even among calm machines.

**The questions, which one machine cannot answer.** It has no hypervisor that takes its cores, and no tunnels.

1. What does each core do during a window: our work, the network's, page faults, sleep, or nothing because it was taken away? Sixteen machines with a pod each have the same windows as 64 with 16,384 hosts.
2. Which ways of waiting help?
3. With 65,536 hosts on 43 machines, a round took 80 ms beyond its slowest. Are frames lost, and where?
4. Does working ahead pay for its frames?

The machines were virtual, with four cores each. Four sittings took 21 core-hours. Laboratory builds logged each task and frame, and `perf` sampled all cores on the same clock: a missing sample is a core that was taken.
Variants alternated every eight windows of one run, since two runs differ by more than any of them. A block's first window and the gaps between epochs are left out.

## What a core does

| A window of one pod, in ms | On a calm machine | On one that lost a fifth of its time |
|---|---|---|
| Hosts, on all threads | 9.6 | 24.2 |
| Switches and encoding, likewise | 1.9 | 3.2 |
| Decoding | 0.09 | 0.35 |
| **The window's compute** | **3.25** | **14.6** |
| Promises, sealing and sending | 0.3 | 1.6 |

**On a calm machine the compute does shrink with the share.** Its threads were busy for 89% of a window, and five pods took 17.2 ms. No serial part mattered. Page faults were 0.3 core-ms and the tunnel 1.5.
Rack units within one pod, which we had expected to gain a fifth, took 3.38 ms.

Elsewhere cores were missing for 3 to 30 ms at a time, and we made that worse in two ways.

- **We slept.** Threads spun for 2 or 5 ms, and a round takes 15 or more. A virtual core that halts must queue for a real one again, so threads joined a window 3 to 8 ms late, and the tunnel was as slow to wake.
  A spinning thread also took a stolen core for a competitor, and then all waits slept for up to 200 ms.
- **We traded cores.** A task whose core is stolen looks overdue. The kernel cannot move a task that it believes to be running, so the helper slept until that core was back, and then moved to it. One stall so stopped all four threads.

| The reference on 16 machines, 670 windows each way | Without | With |
|---|---|---|
| Spinning through the round | 19.5 ms | **16.2** |
| No trades | 19.6 | **16.1** |
| No trades, while spinning | 17.4 | **15.1** |
| Spinning without `pause`, which a hypervisor may trap | 17.9 | 17.9 |
| One thread sends all frames | 17.9 | 17.8 |

The standard errors are 0.3 to 0.5 ms. With neither change a round took about 21.8 ms, so together they gain 1.44 times. In whole runs, unpinned threads (30 and 39 ms) or three of them (38 and 23) were no better than plain ones (29, 39 and 26).

Trades still help against another program on the same machine. The two cases can be told apart afterwards, since the kernel moves a task that waits without making the helper sleep. So trades pause after each futile one, for up to 2 s.
A wait stops spinning only if the kernel has really given its core to somebody for most of the time. Beside a busy loop, one to four local workers were as fast as before, within a noise of twofold.

**Under a CPU quota the long spin is off.** No yield shows a competitor there. Two workers, of which one only waits, shared a quota of two cores with a busy loop, on a loaded machine.
With the long spin they took 14.5, 5.4 and 12.4 s, against 6.6, 6.8 and 7.4 s without it, and the loop lost up to a third of its time. A second sitting was lost in its noise: 9.6, 4.6 and 7.6 s, against 6.7, 10.0 and 4.8 s.

## Losses

There were none. In 500 rounds of 65,536 hosts on 29 machines, with 1.4 MB from each, no datagram was sent again, no buffer overflowed, and 1,405 of TCP's 1,445 repeats were needless probes. Sending all by TCP changed nothing: 82.6 ms against 83.6.
Such a round was 40 ms of mean compute, 22 more on the machine that was slowest throughout, 12 of chance, and 9 of exchange. The sitting with 80 ms of exchange is not explained.

## Working ahead

This has since been [timed alone, and deleted](the-whole-run.md#four-devices-each-alone).

[Overlapping rounds](overlapping-rounds.md) lost once, when each frame cost a sleeping thread and a trade. The new form keeps one round in flight, and adds a plain frame to each peer.
A window's first 8 µs are sent early. With those from all peers, a partition computes the next window's first 8 µs during the round, still within the cap. Slices of 8 and 4 µs wake no host more often.

| Machines and pods | Shape | A round, ms | Working ahead | Slowest compute | Working ahead | Mean compute | Working ahead |
|---|---|---|---|---|---|---|---|
| 8 with 16 | All to all | 15.4 | **14.7** | 12.5 | 14.3 | 8.2 | 9.6 |
| | Grid | 17.0 | 16.0 | 13.2 | 15.6 | 8.4 | 10.1 |
| 15 with 48 | All to all | **21.8** | 22.5 | 18.2 | 22.8 | 12.7 | 15.5 |
| 29 with 256 | All to all | **83.6** | 93.7 | 74.6 | 90.1 | 40.1 | 47.5 |

**The exchange disappears, but compute grows by a fifth.** The tunnel now works during it, and the threads meet twice. Half of the rack units also ran twice in the longer slice, which was mended after these runs.
Nor does the slowest vanish: a machine stays slow for many rounds, and the slack is less than one. So it pays where the exchange is over a quarter of the slowest compute. No rule can know that beforehand, so it is one of the shapes, and the contest decides.

**Running each partition on two machines was not built.** The slower of the two must still compute every window, so it covers only brief stalls, and most of the wait is for machines that stay slow. It would also halve the machines, and double the frames.
