# The speed of model 12: 7b44439a against c4d16ccd

An AMD EPYC of 32 cores and 128 GiB, a virtual machine that ran nothing else. The builds alternated three times each, c4d16ccd first, with no warm-up. Both ran 7b44439a's bench scripts, and each had its own guests.
The first two cases had seed 52807, and their times are from launch to verified. Every run verified. In c4d16ccd's second round the cores waited 124 s in all for other tenants, and in the others at most 8.

| Case | | c4d16ccd | 7b44439a | New over old, by medians |
|---|---|---|---|---|
| `reference-10ms` | Seconds | 10.5; 14.2; 9.3 | 10.2; 9.6; 11.2 | 0.97, within the noise |
| | Core-µs a packet | 4.04; 5.08; 3.68 | 4.15; 3.89; 4.46 | 1.03, likewise |
| | Digest | 8e39ca0e | the same | |
| `training-25ms` | Seconds | 65.6; 76.3; 57.9 | 33.6; 29.4; 31.8 | **0.48** |
| | Core-µs a packet | 4.16; 4.66; 3.74 | 2.53; 2.23; 2.42 | 0.58 |
| | Seconds of `verify` | 3.1; 3.3; 3.1 | 1.8; 1.8; 1.9 | 0.58 |
| 2 ms of the reference on 16 workers, causal | Dilation | 950; 1,025; 965 | 910; 885; 900 | 0.93 |
| | Digest | f7437e9c4076 | the same | |

abcc1e7c was not run in this sitting. In [another](speed-of-model-11.md), that cut of the step took 0.77 of its time before these changes. The product of the two suggests 2.7 times its speed, where the target is 4.
