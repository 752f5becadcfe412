# The speed of model 13

An AMD EPYC of 32 cores and 128 GiB, a virtual machine that ran nothing else. Each build was made there from its commit. The builds alternated three times each, the older first, with no warm-up.
Both ran the newer one's bench scripts, and each had its own bundled guests. The cases of `bench/run.py` had seed 61903. Their times are from launch to exit, and every run of them then verified.

## f023c6bb against abcc1e7c

Semicolons part the rounds. The cores waited 13, 10 and 3 s in all for other tenants in abcc1e7c's rounds, and 22, 2 and 3 s in f023c6bb's.

| Case | | abcc1e7c | f023c6bb | New over old, by medians |
|---|---|---|---|---|
| `reference-10ms`, twice a round | Seconds | 11.4, 11.0; 11.1, 11.0; 10.0, 10.3 | 13.4, 13.1; 10.6, 10.6; 11.9, 10.6 | 1.02; by means 1.08 |
| | Core-µs a packet | 4.57, 4.44; 4.45, 4.39; 4.07, 4.15 | 4.67, 4.70; 4.14, 4.11; 4.43, 4.23 | 0.98 |
| | GB | 2.25 to 2.28 | 2.26 to 2.30 | |
| | Digest | 49ec3dcd | dd6c9b87 | |
| `training-25ms` | Seconds | 67.8; 68.7; 65.7 | 20.6; 16.4; 16.6 | **0.24** |
| | Core-µs a packet | 4.19; 4.29; 4.05 | 1.63; 1.31; 1.32 | 0.32 |
| | Seconds of `verify` | 3.8; 3.8; 3.5 | 1.6; 1.3; 1.3 | 0.34 |
| | GB | 2.06 to 2.09 | 2.20 to 2.21 | 1.06 |
| | Digest | 2397f8b3 | bdc6f354 | |
| `programs.py service` | Seconds | 10.89; 10.88; 9.76 | 9.62; 8.10; 8.91 | 0.82 |
| | CPU seconds | 51.1; 53.7; 44.2 | 50.9; 45.6; 47.9 | 0.94 |
| | Digest | ebefa708 | the same | |
| `programs.py go` | Seconds | 12.42; 10.64; 11.24 | 2.02; 1.72; 1.74 | **0.15** |
| | CPU seconds | 42.4; 38.7; 40.2 | 28.1; 25.8; 26.2 | 0.65 |
| | Digest | 2b9e3ecd | 518eea81 | |

The two are of different models, and where the digests differ they did not do exactly the same work.
The cut of the step runs 4.1 times as fast by medians, where the target is 4; round by round it is 3.3, 4.2 and 4.0. The service runs 1.2 times as fast, and [misses its 1.7](sparse-runs.md).

These ran on f023c6bb alone:

| Case | | Rounds | Over one worker, by medians | Target |
|---|---|---|---|---|
| `scaling.py reference --stop-us 3000 -- --local 1` | Wall ms for 2 µs | 1.58; 1.44; 1.31 | | |
| That with `--local 16 --no-rebalance` | The same | 2.87; 2.68; 2.75 | 1.91 (rounds: 1.82; 1.86; 2.10) | 2.0: met, but not in every round |
| That with causal sync | The same | 2.25; 2.10; 2.13 | 1.48 (1.42; 1.46; 1.63) | 1.4: **missed** |
| `many_flows.py 100` | Seconds to the first commit | 7.6; 7.1; 7.5 | | 10: met |
| | GB at the coordinator; of disk | 0.04; 1.45 in all three | | 2 at the coordinator: met |

All nine runs of `scaling.py` verified, with digest 4b4f0bee47d6. Of the causal 2.13 ms, 1.65 is compute, 0.34 imbalance and 0.08 exchange. So sixteen workers' compute alone is 1.15 times one worker's whole time.

## 06a8cc79 against 66127a4c (model 12)

This was another sitting. The cores waited 12, 4 and 1 s in 66127a4c's rounds, and 6, 1 and 11 s in 06a8cc79's. Each build's Linux was built beforehand.

| Case | | 66127a4c | 06a8cc79 | New over old, by medians |
|---|---|---|---|---|
| `reference-10ms`, twice a round | Seconds | 10.1, 9.8; 9.8, 9.3; 9.3, 9.2 | 10.2, 11.3; 10.1, 9.7; 10.8, 12.2 | **1.10: slower** |
| | Core-µs a packet | 4.20, 4.08; 4.04, 3.88; 3.84, 3.87 | 4.05, 4.16; 3.88, 3.76; 4.23, 4.48 | 1.04 |
| | Digest | dd6c9b87 | the same | |
| `training-25ms` | Seconds | 31.2; 28.4; 28.0 | 16.7; 14.6; 17.2 | **0.59** |
| | Core-µs a packet | 2.44; 2.24; 2.22 | 1.33; 1.20; 1.41 | 0.59 |
| | Seconds of `verify` | 1.8; 1.8; 1.8 | 1.4; 1.2; 1.4 | 0.78 |
| | GB | 2.02 to 2.05 | 2.19 to 2.20 | 1.07 |
| | Digest | bdc6f354 | the same | |
| `linux-10ms` | Seconds | 76.6; 57.7; 58.4 | 52.6; 48.4; 55.6 | 0.90 |
| | Core-µs a packet | 27.61; 24.19; 24.66 | 19.81; 18.53; 20.53 | 0.80 |
| | GB | 28.95; 28.48; 28.39 | 25.44; 24.71; 25.83 | 0.89 |
| | Digest | 22efbc99 | 8fd0aed1 | |

Linux's digest was expected to move, since its log lost a line about the image's size. The two runs' tables were not compared here.

## The reference is slower

It was slower than model 12 in every round: 1.08, 1.04 and 1.24 times. It is not fixed, and no commit between the two was timed or profiled.

- More work on the hot path is an unlikely cause. In the calmest round the new build used 4% less CPU, and still took 4% longer. By medians it keeps 25.3 cores busy, where model 12 keeps 26.8.
- It seems to suffer more from other tenants. With waits of 1, 2, 3, 6, 11 and 22 s in a round, its two runs averaged 9.9, 10.6, 11.3, 10.8, 11.5 and 13.3 s. Model 12 went from 9.3 to 10.0 s between waits of 1 and 12 s.
  But a wait is that of a whole round, and may have fallen in another case.
- So the first suspect is 9c315942's `TradeRule`, which stops threads from trading cores with an overdue task for up to 2 s. The second is f3f71ca5's `kQuickHandOverNs`, which applies here and [was not timed on dense runs](sparse-runs.md).

It was [the first of the two](trading-cores.md).
