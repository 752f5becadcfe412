# What the fixes of models 3 and 4 cost

Those fixes were made with no regard to speed, so afterwards b3740db was timed against 682950d. [The manual](../docs/performance.md#method) has the
machine, the commands and the ratios. A round ran all cases with one build, and the rounds alternated.

## The single runs

Wall seconds, then CPU: core-µs a packet, or seconds where it says so.

| Round | 1: 682950d | 2: b3740db | 3: 682950d | 4: b3740db | 5: 682950d | 6: b3740db |
|---|---|---|---|---|---|---|
| Cores' time taken by other tenants | 16% | 11% | 14% | 5% | 9% | 9% |
| `reference` | 128.1, 4.24 | 161.2, 5.84 | 127.5, 4.10 | 114.7, 5.01 | 98.2, 3.76 | 151.8, 5.83 |
| 20 ms on four workers | 66.5, 1,521 s | 54.1, 1,601 s | 67.6, 1,667 s | 56.6, 1,694 s | 76.2, 2,008 s | 58.7, 1,734 s |
| `tcp-10ms` | 26.0, 7.69 | 20.6, 8.60 | 22.5, 7.88 | 27.3, 10.42 | 26.3, 8.20 | 27.2, 10.09 |
| `reference-10ms` | 15.2, 4.30 | 13.5, 5.37 | 9.0, 3.57 | 16.5, 6.15 | 12.9, 4.14 | 16.0, 5.86 |
| That with `per_process: 32` | 14.8, 4.30 | 17.7, 4.68 | 15.1, 4.48 | 10.3, 3.90 | 12.7, 4.21 | 13.3, 4.23 |
| Unison's case | 4.30, 48.9 s | 4.31, 66.2 s | 3.50, 45.5 s | 4.07, 64.3 s | 2.90, 42.4 s | 3.84, 61.4 s |
| Its epochs alone, s | 3.12 | 3.06 | 2.49 | 2.80 | 1.84 | 2.63 |
| From a kill to new progress, s | 4.5 | 5.9 | 7.2 | 8.4 | 6.7 | 15.1 |
| Its replay: s for virtual ms | 3.41 for 2.50 | 4.39 for 0.71 | 5.72 for 1.18 | 6.94 for 1.06 | 5.37 for 1.45 | 14.00 for 2.68 |
| `linux-10ms` | 77.3, 22.99 | 74.3, 27.20 | 61.8, 22.14 | 71.7, 26.36 | 59.7, 21.27 | 72.4, 27.22 |

Unison's case was this, on cores 0 to 23, with `host.tcp` and `switch` set as in [peers.md](../docs/peers.md):

```sh
slowlight run examples/fattree-4096.yaml --set seed=7 --set traffic.duration=2ms --set traffic.measure.from=0s --set stop=2ms \
  --set 'programs=[{hosts: all, run: [tcp, "{index}", "{flows}", --per-flow, 1]}]'
```

Its flows start at 100 µs, where the comparison's start at zero. Of 58,526, 682950d finished 48,176 and b3740db 48,162.

## What they show, and what not

- The process for each host is the whole cost that can be seen on the reference. `per_process: 32` gave each build the digest of its default.
- The machine was noisy. For 682950d the two 10 ms rows are the same experiment, and took 9.0 to 15.2 s. No ratio of wall times on one worker is clear of that.
- Four workers were faster with b3740db in every pair, at the same CPU time. We do not know why, and 682950d's rounds lost more to other tenants.
- A replay took 1.4, 4.8 and 3.7 s for each virtual millisecond with 682950d, and 6.1, 6.6 and 5.2 with b3740db. These stretches are short, and lie at different
  virtual times. No recovery was run with shared processes, so how much of that is the new default is open.
- Not measured: the whole reference on four workers, separate machines, Unison itself, and any commit after b3740db.
