# The speed of model 11: bcdbcc40 against abcc1e7c

An AMD EPYC (family 25, model 1) of 32 cores and 128 GiB, a virtual machine with Linux 6.18 that ran nothing else. Release builds alternated
three times each, abcc1e7c first, with no warm-up and seed 73019. Times are from launch to verified. CPU time is the run's own `cpu_s`, and memory is bench/memory.py's peak.
Both builds ran bcdbcc40's bench scripts and abcc1e7c's guests, but for the training step, whose flows wait: there each had its own player.
That cut is `examples/training-16384.yaml` with `stop=25ms`, timed by `measure` of bench/run.py. Every run verified.
Other tenants took some time: the cores waited 77, 31 and 16 s in all in abcc1e7c's rounds, and 5, 17 and 4 s in bcdbcc40's, of about 3,200 and 2,500 core-seconds.

| Case | | abcc1e7c | bcdbcc40 | New over old, by medians |
|---|---|---|---|---|
| `reference-10ms` | Seconds | 11.54; 11.37; 11.72 | 11.27; 10.21; 10.51 | 0.91 |
| | Core-seconds | 291; 290; 298 | 287; 260; 270 | 0.93 |
| | GB | 2.28; 2.28; 2.28 | 2.24; 2.26; 2.24 | |
| | Digest | fd43ed447560 | 64bc1e149743 | |
| 25 ms of the training step | Seconds | 82.4; 90.7; 72.2 | 61.5; 65.9; 63.0 | 0.77 |
| | Core-seconds | 1,205; 1,290; 1,097 | 998; 1,057; 1,018 | 0.85 |
| | GB | 2.05; 2.08; 2.08 | 2.08; 2.05; 2.08 | |
| | Digest | f151ae5cbaf4 | 7fd51292bb92 | |
| `tcp-10ms` | Seconds | 18.07; 17.25; 16.53 | 16.91; 15.31; 15.59 | 0.90 |
| | Core-seconds | 472; 468; 448 | 463; 420; 425 | 0.91 |
| | GB | 6.06; 6.13; 6.06 | 6.09; 6.07; 6.04 | |
| | Digest | 697b3da8cfcd | the same | |
| `rdma`, on one core | Seconds | 5.82; 6.03; 5.22 | 5.73; 5.07; 5.68 | 0.98 |
| | Core-seconds | 5.7; 5.8; 5.1 | 5.6; 4.9; 5.5 | 0.96 |
| | GB | 0.12 each | 0.12 each | |
| | Digest | be46105059cb | the same | |

Nothing is slower by medians. `rdma` was 9% slower in the third pair alone. Gains of a tenth are about as large as one build's spread.

`bench/many_workers.py cut -- --local 1000 --threads 1 --set seed=73019`:

| Seconds | abcc1e7c | bcdbcc40 | Gain, by medians | Target |
|---|---|---|---|---|
| Launch | 21.39; 17.09; 17.83 | 2.92; 3.19; 2.86 | **6.1** | 2: met |
| Restore | 2.34; 2.00; 2.12 | 0.88; 1.01; 0.87 | **2.4** | 5: **missed** |
| Detecting the loss | 0.31; 0.11; 0.42 | 0.09; 0.16; 0.18 | | |
| Gathering workers | 1.65; 1.65; 1.46 | 0.93; 0.83; 0.93 | 1.8 | |
| Replay | 6.04; 3.11; 2.88 | 3.15; 5.60; 5.24 | 0.59 | |
| Virtual µs from the checkpoint to the last commit | 120; 66; 62 | 88; 182; 224 | | |
| From the kill to new progress | 10.35; 6.86; 6.88 | 5.05; 7.59; 7.21 | 0.95 | |
| The run | 50.5; 40.3; 41.7 | 22.8; 25.2; 23.1 | 1.8 | |
| Digest | a33ff196771c | cf6ba80d8c69 | | |

Each digest is that of an undisturbed run of the same build on one worker, on another machine.
The gain of 20 in a-thousand-workers.md is against b8686d2, whose restore took 14 to 19 s. abcc1e7c's takes 2.
New progress comes no sooner, but the kills left about three times as much virtual time to replay, so those figures do not compare like with like.

Not measured: the reference with bcdbcc40's own `transport`; any later commit.

The reference's digest moves with the same guest because model 11 drops the hint `SLOWLIGHT_QUEUE_NS`, which abcc1e7c's `transport` reads.
With that hint set to 0, both builds give cf6ba80d8c69 on the 700 µs cut. Without it they differ by 0.2% in retransmissions. The training step's digest moves as that of every run with waits does.
