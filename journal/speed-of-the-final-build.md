# The speed of the final build

Three sittings, each on a fresh virtual machine that ran nothing else: 32 cores of an AMD EPYC (family 25, model 1, which is Zen 3), without protection keys, and 128 GiB.
Each build was made there from its commit. The builds alternated, the older first, with no warm-up. Both ran the newer one's bench scripts, and each had its own bundled guests.

Times are seconds from launch to verified, unless a row says otherwise. *Stolen* is the core-seconds that the hypervisor took during a run. Semicolons part the rounds, and a gain is old time over new.
Where the digests differ, the two did not do exactly the same work. Sittings cannot be compared: `reference-10ms` took 9.2 s in the first, 11.0 in the second and 9.9 in the third.

## The training step: ac8a4045 against abcc1e7c

The seed was 84117.

| Case | | abcc1e7c | ac8a4045 | Gain |
|---|---|---|---|---|
| `training` | Seconds | Not verified after 900, the limit for a run there | 201.2 | **Over 4.4** |
| | Stolen | 31 | 3.1 | |
| | Cores busy | | 89% | |
| | From the last commit to verified | | 3.2, of which `verify` took 2.2 | |
| | Core-µs a packet; GB; digest | | 0.59; 4.01; 18ecf43d | |
| `training-25ms` | Seconds | 65.4; 66.3 | 14.8; 14.2 | **4.4; 4.7** |
| | Stolen | 1.0; 0.8 | 0.1; 0.1 | |
| | From the last commit to verified | 9.4; 9.5 | 4.2; 3.9 | |
| | GB; digest | 2.08; 1659ebc7 | 2.28; c3313090 | |
| `reference-10ms` | Seconds | 9.7, 9.9; 9.1, 9.8 | 8.9, 8.9; 9.4, 9.6 | 1.07 by medians; 1.10 and 0.99 by rounds |
| | Stolen | 0.2, 0.2; 0.3, 0.5 | 0.2, 0.3; 0.2, 0.5 | |
| | GB; digest | 2.27; 43940bfe | 2.31; d3c745e0 | |

The step lasts 293 ms and has 10.0 billion data packets. *Busy* is each epoch's `busy` in `partitions.csv`, times its wall time: 178.4 s of the 201.2.
The older build's run of it was cut off, so the gain is a lower bound, from one pair.

## Dear hosts and single cores: 677d557a against abcc1e7c

Time ran out in the third round, so most rows have two. `linux-10ms` had the seed 84229. Without protection keys each of Linux's hosts has [a process of its own](linux-hosts-at-their-bound.md).

| Case | | abcc1e7c | 677d557a | Gain |
|---|---|---|---|---|
| `linux-10ms` | Seconds | 74.5; 64.5 | 51.6; 52.6; 52.5 | 1.44; 1.23 |
| | Stolen | 8; 13 | 9; 14; 18 | |
| | Core-µs a packet | 27.9; 27.3 | 21.1; 21.4; 21.4 | 1.32; 1.28 |
| | GB | 28.9; 29.3 | 17.3; 17.4; 17.6 | 0.60 of it |
| | Digest | bc7905fd | 7cf68c39 | |
| `programs.py service` | Seconds to exit | 9.73; 10.75 | 9.41; 9.66 | 1.03; 1.11 |
| | CPU seconds | 46.4; 51.8 | 50.2; 52.9 | |
| | Digest | ebefa708 | the same | |
| `programs.py service-linux` | Seconds to exit | 13.05; 14.59 | 13.99; 14.90 | **0.93; 0.98: slower** |
| | CPU seconds | 92; 122 | 117; 124 | |
| | Digest | 4b851009 | 1d323849 | |
| `programs.py go` | Seconds to exit | 11.03; 12.00 | 1.87; 1.89 | 5.9; 6.3 |
| | CPU seconds | 39.9; 42.4 | 27.0; 27.4 | |
| | Digest | 2b9e3ecd | 518eea81 | |

At most 0.3 core-seconds were stolen in a round of `programs.py`, which does not run `verify`. We had expected 1.1 to 1.3 for both services. Why Linux's is slower was not profiled.

The cases of one core ran side by side, each on its own core, with the seeds 84300 and 84301. Next to nothing was stolen.

| Case | abcc1e7c | 677d557a | Gain | Gain in CPU time, to exit | Target |
|---|---|---|---|---|---|
| `training-sprayed` | 16.40; 18.99 | 11.13; 11.01 | 1.47; 1.72 | 1.48; 1.73 | 2.5 |
| `training-experts` | 16.49; 17.17 | 6.81; 7.86 | 2.42; 2.18 | 2.45; 2.20 | 2.5 |
| `rdma` | 5.78; 5.87 | 2.68; 2.70 | 2.16; 2.17 | 2.26; 2.22 | 2.5 |
| `rdma-polling` | 7.79; 7.37 | 3.03; 3.05 | 2.57; 2.42 | 2.63; 2.49 | 2.5 |
| Web search: `examples/rdma.yaml` for 50 ms | 3.58; 3.36 | 2.57; 2.37 | 1.39; 1.42 | 1.40; 1.43 | 1.8 |
| `rdma-rpcs` | 9.96; 10.84 | 6.87; 8.44 | 1.45; 1.28 | 1.46; 1.29 | 1.5 |
| `rdma-fresh` | 30.81; 30.94 | 32.53; 31.27 | **0.95; 0.99: slower** | 1.00; 1.04 | 1.1 |

[Another page](rdma-on-one-core.md#what-stands-in-the-way) says what stands in their way.

### The first working version

`reference-10ms` ran once on each, with the seed 84229 and each commit's own script and example.

| | 3037dbd | 677d557a | Gain |
|---|---|---|---|
| Seconds | 63.1 | 11.0 | **5.7** |
| Stolen | 9.6 | 2.7 | |
| Core-µs a packet | 12.40 | 4.51 | 2.7 |

## The final code: 8d07d397 against c2e60ded (model 13)

The seed was 84401.

| Case | | c2e60ded | 8d07d397 | Gain |
|---|---|---|---|---|
| `reference-10ms` | Seconds | 12.7, 11.6; 12.8, 12.7; 10.6, 10.7 | 10.3, 10.1; 9.9, 9.7; 9.8, 9.7 | 1.23 by medians; 1.09 in the calm third round |
| | Stolen | 2.3, 0.5; 2.1, 0.4; 0.2, 0.4 | 0.6, 0.2; 0.3, 0.3; 0.3, 0.2 | |
| | Core-µs a packet | 4.01 to 4.54 | 3.99 to 4.19 | |
| | GB; digest | 2.25 to 2.30; 7a102942 | 2.27 to 2.31; c1dacc47 | |
| `training-25ms` | Seconds | 18.3; 17.4; 16.9 | 15.8; 15.5; 15.5 | 1.12; 1.09 in the third round |
| | Stolen | 1.1; 1.1; 0.2 | 0.4; 1.9; 0.4 | |
| | GB; digest | 2.18 to 2.23; b28d0616 | 2.27 to 2.31; the same | |

The older build had more stolen from it, so 1.09 is the fairer figure. The reference's digests differ, and its tables were not compared. The two players had different paths, which is enough to move its results.

These ran once each, on 8d07d397 alone:

| Case | Result | Stolen |
|---|---|---|
| `reference` | 84.3 s, 3.78 core-µs a packet, 2.77 GB, digest 803022f5 | 1.4 |
| `reference-10ms` with fresh payloads | 16.7 s, 6.95 core-µs a packet, 5.19 GB, digest 16185af7 | 0.2 |
| `many_flows.py 100 --whole` | It ends after 101.6 s and is verified after 107.2, with 1.43 GB at the coordinator and 15.9 GB of disk. | 2.8 |
| `scaling.py reference --stop-us 3000 -- --local 1` | 1.23 ms for 2 µs | 0.0 |
| That with `--local 16 --no-rebalance` | 2.63 ms: **2.14** times one worker's, for a target of 2.0. Compute is 1.78, imbalance 0.39 and exchange 0.40. | 0.3, with the next |
| That with causal sync | 2.09 ms: **1.70** times, for a target of 1.4. Compute is 1.56, imbalance 0.36 and exchange 0.11. | |

The runs of `scaling.py` had its default seed, and all verified with digest abcecfba43a3. [Model 13](speed-of-model-13.md) had 1.91 and 1.48, in another sitting.
Sixteen workers take about what they did there (2.75 and 2.13 ms), and one takes less (1.44). Their compute alone is 1.27 times one worker's whole time.

## Not measured

- **The narrow step and `run_ends.py hosts`** ran, but our filter of the output dropped their figures.
- **An own transport** did not run, since its compiler was not installed. It and the narrow step have [figures of a busy machine](rdma-on-one-core.md#against-the-targets).
- **`training-131072`** did not fit in the time that was left, nor did the whole reference on 3037dbd.
- **HomaModule** was not on these machines, and the other simulators were not either.
