# The training step on 16 machines

**The questions, which one machine cannot answer.** It has no tunnels, and no delay that grows with the number of machines.

1. What does a bare exchange of the step's bytes take among 2 to 16 machines of eight cores? That times the rounds is the floor, and decides between fewer rounds and fewer machines.
2. Under the cut by planes, where does a window go, and how many links does it gain while cores pause?
3. How long does the whole step take, from launch to verified, and has it one machine's digest?

The machines were virtual (EPYC), 2 ms apart through tunnels that use their own cores, and shared their hosts with other tenants. Each sitting had other machines.

## The exchange decides

| Machines | 2 | 4 | 6 | 8 | 12 | 16 |
|---|---|---|---|---|---|---|
| A bare exchange of nothing, ms | 1.0 | 1.7 | 2.9 | 3.0 | 5.6 | 6.5 |
| Of 120 kB from each | 2.5 | 2.2 | 3.0 | 3.4 | 5.4 | 6.5; 9.0 half a minute later |

[Earlier](training-step.md) it took 3.1 ms among 16. The step has 300,000 link delays, so at two links an exchange the exchanges alone take 470 to 1,400 s. All its compute is about 70 s on 128 cores. So we went for fewer rounds.

## Three links an exchange

| Option | Rounds | Verdict |
|---|---|---|
| Planes behind whole ToRs, as before | 150,000 | |
| Whole pods while no core pauses, and planes otherwise | 107,000 | A fourth form, and the busiest pod has twice the mean load |
| Whole pods with split ToRs, six links | 70,000 | Cannot be promised. Any host may begin a lossy flood, which fills a ToR's queue in 3.3 µs and a core's in 2. |
| Planes with ToRs that are split by the common promise | 105,000 | That flood leaves no margin, and one full ToR would change every switch's form |
| **Planes, and a head start for each ToR's up ports** | 103,000 | Chosen |

When a window ends, the hosts are a link ahead of their ToR, so all that they bring it for two links more is known. What comes from above in that time is not.
But it goes down, and touches the up ports only if the shared buffer refuses a packet. So each ToR checks whether it has room for the worst flood from above and for what its hosts have really sent.
If so its up ports run those two links now. The ToR stays one element, and later runs find that work done. Two links more in a loop of four with two cuts make three for each exchange.

**Why it is exact.** Let the ToR stand at *d*, and have all its hosts' packets before *u*, which is within the cap. The bound is all that it holds, plus what each input can carry from *d* to *u*, with nothing leaving.
That covers the true run, and also any mixture of ports at different times. So neither refuses a packet before *u*, and until then ports do not affect each other. From *u* on all ports are at one time again.
No aggregation switch pauses an up port before the cap, by [its own promise](promises-of-switches.md). A frame that is still on its way cancels the head start.
A detour may turn up again at a ToR, and a switch's own code may do anything, so there is none from the first change of routing on, or beside such code.

**What guards it.** A refusal before *u* aborts the run, as does a late packet. Seeded floods at tight ToRs are compared with the naive simulator, and a promise that is one picosecond longer fails.
The first version of that test passed with the flood from above left out of the bound, since a wrong threshold seldom changes a result. That is why the guard exists. With it, leaving out any of three terms fails within 40 seeds.

In the step's first 40 ms, all 512 ToRs got their head start in 97% of the windows or more, and such windows gained 2.85 to 2.97 links.

### It is not always quicker

Without a head start the hosts run during the exchange. With an exchange of *L* and *H* of hosts' work for each link, a link costs max(*L*/2, *H*) that way, and *L*/3 + *H* with one. So it pays while *H* is below *L*/6.
Both ways alternated within these runs:

| Milliseconds for each link | Hosts during the exchange | Head starts |
|---|---|---|
| 16 machines, a tenth of the step from 3.5 to 7 ms; three runs | 5.10; 5.19; 8.21 | **3.99; 4.35; 6.70** |
| 4 machines, the step from 30 to 40 ms; from 50 to 60 | 3.90; 2.14 | 3.62; 1.97 |
| 4 local workers on 1,024 NICs, in the all-reduces; one run each | 1.56 | 1.56 |

So a run holds the same contest between them as between the exchange's shapes, by time for each link gained. On four machines its verdict changed every 5 to 20 s, since the two were so close.

## Where a window goes

A laboratory build logged every window. These are those with head starts in the first run of the table above, in ms. Bare exchanges took 4.9 and 6.9 ms before it, and 10 two minutes later.

| | The median machine and window | Mean | Mean of the last to send |
|---|---|---|---|
| Taking in promises and packets | 0.18 | 0.23 | 0.49 |
| Computing | 1.15 | 1.47 | 4.24 |
| Head starts | 0.16 | 0.23 | 0.68 |
| Promises and the census | 0.21 | 0.29 | 0.54 |
| Sealing and sending 15 frames | 0.34 | 0.47 | 1.26 |
| Waiting | 7.65 | 8.64 | 3.64 |
| Adding up censuses; epochs' ends | 0.05 | 0.45 | 0.52 |
| **The window** | **10.2** | **11.8** | |

**The serial part is not the problem:** promises and censuses are 3% of a window. The last to send takes three times the mean in every part alike, because its cores are being taken. Two of the 16 lost a tenth of their time.
Even the calm ones stood still for 2 to 4 ms in every 100, each at a phase of its own.

| Tried on the same machines | A window, ms |
|---|---|
| Eight threads | 12.1 |
| With a spinner of the lowest priority on each core | 12.6 |
| Six threads, to leave cores to the tunnel | 19.2: a core that has halted is slow to wake |

Over the real step's first 27 ms, all 16 took 5.3 ms for each link. The four that a run chose by itself took 2.3.

## Other changes

- **Descriptors are a third shorter in the step:** 4.9 bytes for 7.5, and 9.1 for 9.0 in the reference. A kilobyte costs these tunnels 5 µs, so a descriptor's bytes cost more wall time than its coding.
  The steps of time, sequence and brief word are one word, and a run of one flow names its slot once. A descriptor's whole crossing took a tenth fewer samples, in one pair of profiles. It was not timed alone on the machines.
- **Taking packets in while the round's last frames are awaited** (72c663b5) was dropped. On four one-thread workers 1 ms apart it saved 0.05 ms of a window of 3 or 4, and the compute grew by as much.
- **A wrong guess:** that adding up the fullest accounts of an aggregation switch's five parts would often end its promise. In the first 85 ms the switches were joined for 0.2 ms.

## The whole step

Zen 5 machines, `--workers 16`, `sync: causal`, seed 70923 and default options, on the sources of 88d5b245. A seventeenth machine ran it alone meanwhile, under strict sync. **Each ran once.** Both verified, with the digest `06fb8de7`, which a machine of 32 cores has too.

| Seconds for each part | 0 to 60 ms | to 120 | to 180 | to 240 | to 300 | **Launch to verified** |
|---|---|---|---|---|---|---|
| One machine | 92 | 92 | 91 | 188 | 146 | **615** |
| 16 machines, of which 4, then 7 and then 6 worked | 112 | 113 | 118 | 117 | 94 | **563** |
| Their links an exchange | 2.58 | 2.76 | 2.83 | 2.11 | 2.2 | 2.46, in 121,845 windows |
| All 16, with `--no-rebalance`, afterwards | 221 | | | | | |

**The target of 600 s is met, but 16 machines are only 1.09 times as fast as one.** They win in the all-reduces and lose in the pipeline. Most of the gain over 1,015 s is the engine's: one machine then took 1,589.

| A bare exchange, ms | | Times 121,845, s | The run, over that |
|---|---|---|---|
| Among all 16, with 70 kB: before the run; right after; four minutes later | 4.5 to 5.7; 2.6 to 3.2; 6.1 to 6.4 | 320 to 780 | 1.14, by the mean of before and after |
| Among the six that worked, with 60 kB, five minutes after | 1.2 to 1.7 | 160 | 3.5 |

So the other form of the target, 1.25 times the bare exchanges, holds only against machines that were not used.

**The limit** is one machine's 609 s of epochs, spread evenly, and 100,000 exchanges of three links each. That is 38 + 260 = 300 s on all 16 at their best moment, and 101 + 130 = **231 s** on those six. The run took 2.4 times that.

| Phase | Half of the machines | 90% | The last |
|---|---|---|---|
| Joined, s | 0.6 | 0.6 | 0.6 |
| Ready, s | 1.1 | 1.6 | 1.6 |
| Sent, in a window of 4.4 ms | 1.6 | 2.1 | 3.2 |
| Each of 77 checkpoints stored; copied, s | 0.08; 0.22 | 0.08; 0.26 | 0.09; 0.30 |
| The last epoch, s | 556 | 556 | 556 |
| Results; verified, s | | | 558; 563 |

| A member's time | s | Share |
|---|---|---|
| Computing | 208 | 37% |
| Census and sending | 41 | 7% |
| Waiting until 90% have sent | 6 | 1% |
| Waiting for the last to send | 131 | 23% |
| Waiting for its frames | 150 | 27% |
| Checkpoints and shifts; none waited for a disk | 5 | 1% |
| Between epochs | 14 | 2% |
| Launch, results and `verify` | 8 | 1% |

The last was last because it began late, awaiting frames or its core (66%), stalled briefly (23%), was slower (7%) or had more work (4%).

**What stands in the way.**

- Half of the time is the exchange and its tail. A loop of six links with two cuts gives no more than three for each, and the busy sixteen took 10.9 ms a window where six or seven calm ones took 4.8.
- The members compute twice what one machine does. A pipeline's packet is coded twice, and a window of three links has about seven dependent steps, so eight threads are 65 to 75% busy in it.
- The size of the team follows a model. Nothing between 7 and 16 was tried.

## On one machine

Sixteen local workers against one, on 32 virtual cores (Zen 3), with three seeds in turn. Each seed had one digest.

| Wall ms | One worker | 16, causal | Over one | Target |
|---|---|---|---|---|
| The reference, for 2 µs | 2.22; 1.09; 1.09 | 3.31; 1.98; 1.94 | 1.49; 1.82; 1.78 | 1.4: **missed** |
| A tenth of the step from 2 to 12 ms, for 1 µs | 0.84; 0.89; 1.05 | 1.68; 1.47; 1.64 | 2.00; 1.66; 1.57 | |
| The same with 100 µs of delay, by `far_machines` | The same | 1.97; 2.00; 1.84 | 2.34; 2.25; 1.76 | 1.6: **missed** |

In the reference's two calm rounds, the sixteen workers' compute alone is 1.23 and 1.34 times one worker's whole time, and waiting for the slowest adds 0.37. The exchange adds only 0.06 to 0.12.
The step's target was set for the engine without its batches. With the delay its workers compute 0.91 ms, wait 0.39 for the slowest and 0.56 for frames, which one thread of the benchmark carries on the same cores.

**One worker took 1.55 to 1.82 ms with `sync: causal`,** and against that the last row would be 1.08 to 1.19. It did not get [bands](bands.md), though its switches stay joined.
It has them since 8d07d397. 426 drawn runs of one causal worker then gave model 13's digests and tables.

## What a crossing costs

The reference's crossing is unchanged: 0.237 of the guests' samples, against 0.239, with three seeds each. So it stays at 0.77 of abcc1e7c's, and **the half is missed.**
Descriptors are about a fifth of it, and the bodies most of the rest. That is spread over 30 functions, of which the largest, the bodies' encoder, has 14%. With descriptors and that encoder free, it would just reach the half.
