# Where a window goes on sixteen separate machines

**The questions, which 32 cores cannot answer.** Workers on one machine have equal speeds, no latency, and no network that uses their cores. Each question had one sitting on 16 virtual machines
of four cores (Zen 5), which is the least that gives the reference a pod for each. They took 36 core-hours together.

1. How much faster is this build than the release, which partition is each window's slowest and why, and how much of the exchange is ours?
2. The machines differed threefold in speed. Which probe at launch predicts that, how long does it last, and what does a move cost there?
3. What do the changes gain, against the same build without them, and where do the targets stand?

The machines were 2 to 3 ms apart, through tunnels that use their own cores. Each worker logged every window's times, and four runs were sampled on all machines with `perf record -a`.

## The profile

Milliseconds for a window of the second half, of c1f9755a, one run each.

| | Strict | Causal | Fresh payloads | 32,768 hosts |
|---|---|---|---|---|
| **The window** | **8.4** | **19.5** | **20.2** | **20.1** |
| A bare exchange of its bytes, minutes later | 5.6 | 6.4 | 20.7 | 6.4 |
| Mean compute | 1.7 | 5.5 | 5.3 | 7.1 |
| The machines' own means | 0.7–2.9 | 2.6–11.0 | 1.7–8.2 | 3.8–13.8 |
| Each window's slowest | 4.0 | 12.8 | 11.0 | 14.2 |
| Sealing and sending the round | 0.4 | 0.5 | 0.5 | 0.5 |
| Between epochs, with checkpoints | 0.4 | 1.7 | 1.8 | 1.7 |

**Most of a window is the network and the machines.** The release's strict window was 7.6 ms in that sitting, so no build could have been 1.5 times as fast.

- **One or two machines are the slowest in most windows,** with equal loads, and at sending too. Which they are lasts for a minute, and often from run to run.
- The rest is chance. In windows that took 1.5 times a machine's usual, other programs (the tunnel, `khugepaged`, `kdamond`) and stolen time took two to three times their usual share.
- Compute itself is flat: guests 30 to 40%, all codecs and the store of bodies about a tenth, the cipher under 1%, or 3% with fresh payloads. One thread reading the whole round does not show.
- An epoch's gap was 20 ms, or 60 to 90 with 32,768 hosts: three rounds, the coordinator's order, and 25 ms of page faults in the audit of links.
- With 32,768 hosts the coordinator used 0.7 of a core, for the hosts' folders and the audits, and its machine was the slowest.

## The changes

| Change | Without | With |
|---|---|---|
| Speed is the mean of up to four cores over 10 ms. The slowest machine's mean compute over that of all, with 32,768 hosts | 1.82; 1.51; and a run that moved | 1.34; 1.29; 1.42 |
| An unpaced epoch ends without a third round. Dilation outside windows, in the same runs | 654; 667; 508 | 532; 526; 465 |
| All to all is timed again if it loses narrowly on a slow network. Runs that chose more hops | 9 of 68 | 0 of 21 |
| A causal round's bodies are decoded as they come. µs from the round's end to the next window, in different sittings | 417 | 77 |
| The first three together: seconds for 5 ms of 32,768 hosts, alternating | 61.6; 63.2; 49.7 | 50.7; 46.5; 48.8 |

Dilation over the second half in the last sitting: medians and ranges of three alternating runs, with the release's guests, default options and seed 8317. The build was af36ff7c with these changes
and the two that failed. Every run verified, with one worker's digest.

| Case | One machine (four were timed) | 16 machines | 0.2.0 on 16 |
|---|---|---|---|
| Strict | 2,573–4,329 | 3,352 (3,118–3,796) | 4,211 (3,830–4,462) |
| Causal | 2,863–4,815 | 1,282 (988–1,283) | 1,376 (1,287–1,473) |
| Causal, with a shared buffer and PFC | 3,105–4,915 | 1,511 (1,442–1,640) | 4,697 (4,066–5,015) |
| Fresh payloads | 6,138–7,751 | 10,417 (8,369–12,667) | 9,596 (8,685–10,916) |
| 32,768 hosts, strict | | 9,593 (8,166–11,297) | 19,404 (18,428–19,526) |

Most of that gain is the hosts' and the promises'. Of the targets, none is met:
1.26 for 1.5 (strict), 1.07 for 1.8 (causal), 3.1 for 3.5 (PFC), and 2.0 for 2.3 (32,768 hosts), where the slowest still adds 60 to 63% to the mean compute.

### The probe

Ten probes ran before each of eight causal runs, whose shares are equal. The last column is what the slowest machine would take, over the mean, with shares by that probe.

| Probe | Correlation with a machine's compute | The slowest |
|---|---|---|
| None | | 1.62 |
| Hashing: one core's best half millisecond, as before | 0.29 | 1.70 |
| **Hashing: the mean of four cores over 10 ms** | 0.37 | 1.57 |
| Chasing pointers through 8 MB on each | 0.49 | 1.62 |
| Sorting; yielding; shared lines; a cache after 3 ms; page faults | 0.23 to 0.38 | |

So the old probe's noise was as large as the differences, and the new one mostly does no harm. Heeding readings within a quarter of the median too would give about 1.5, but divide more pods.
The run before predicts no better than 0.55. Local workers now take no reading, since none is compared.

## What failed

| Tried | Result |
|---|---|
| Moving at once when speeds prove wrong, without first losing a move's cost (0360c7ec) | With the new probe it never came: the rebalancer expected 5 to 8%, and replaying the logs under new shares gives 6 to 7. Free moves in every second would give 7 to 9, so moving a rack without a restore was not built. |
| Copying a fresh payload once on each side, not twice (ff247d86) | In hundredths of the guests' time, on eight local workers: copies fell from 20 to 14, and the codecs rose from 40 to 44, for a block to each body. Nothing showed on the machines. |
| No spinning; spinning for 20 ms; three threads | Two runs each, strict and causal: within the noise, or worse |
| No pinning | Mean compute rose by half. |

**A move between machines costs more than the run expects.** The one that came took 8.1 s: 1.1 for the checkpoint, 4.8 until the last worker had fetched its new racks, and 1.6 for its restore.
The estimate was 2.6 s. A worker fetches with one read in flight, which is the likely cause.

## On 32 quiet cores

18ae5ca5 alternating with the release, with its guests and seed 5581. Every run verified, with one worker's digest.

| Workers × threads | 18ae5ca5 | 0.2.0 |
|---|---|---|
| 1 × 32 | 500 (492–615) | |
| 4 × 8 | 1,045 (934–1,060) | 1,774 (1,628–1,826) |
| 16 × 2 | 1,330 (1,181–1,353) | 1,965 (1,838–1,970) |
| 32 × 1 | 1,444 (1,273–1,453) | 2,354 (2,107–2,532) |
| 16 × 2, causal | 940 (885–981) | 1,349 (1,327–1,386) |
| 16 × 2, causal with PFC | 1,026 (911–1,326) | |
| 16 × 2, with fresh payloads | 3,792 (3,783–4,069) | 4,827 (4,729–4,872) |
| The slice | 121 (117–132) | 173 (130–242) |

An earlier sitting, of 0360c7ec, gave 1.69, 1.38 and 1.46 times the release on 4, 16 and 32, 1.36 under causal sync, 1.29 with fresh payloads and 1.77 on the slice. The manual's projection was sampled then.
The release's slow slices had chosen a star or all to all. Waiting threads that pause 64 times between readings of the clock, to spare their cores' other threads, gained 3% with fresh payloads and lost up to 6% otherwise.

On 16 workers the guests are a third of all samples, waiting a fifth, and codecs and bodies a tenth, so no work on the exchange reaches 2.2 times.

## Notes from the manual

Eight or more workers time several shapes of exchange (grid, ring, star, tree and, up to 64 workers, all to all) at start-up, and keep the fastest. Beyond 64, only those that talk are connected. Up to 8 kB for a
peer travels inside the exchange's own messages, so in a light window a machine talks to few others. A waiting worker spins for up to 2 ms,
unless it shares its cores.
Small frames go by UDP wherever it gets through, and all else by TCP. A worker that sees losses asks for parity, one datagram for every
three, so that it seldom waits for a repair.
A payload is sent once, as a reference if that peer has had its bytes before, and not at all if a
lasting congestion drops it.

These were measured on four cores while the machine was busy, so single runs vary widely.

| Case | Result |
|---|---|
| 64 open-loop senders flood one host of the reference: `bench/hot_spots.py incast -- --local 16 --threads 1` | Dilation rises by 4% in the median of ten pairs, which range from −33 to +48%. |
| Under such a flood on 256 hosts, one of four workers is paused for 8 s | No worker grows by more than 2 MB meanwhile. |
| `plan` samples one and two workers and predicts four, for web search, ring all-reduces and a training step | 10 of 15 predictions are within 25%, and all are between −44 and +57%. Most are too short. |
