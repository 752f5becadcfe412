# Sparse runs

**Problem.** A service at low load gains little from more cores, and half of its CPU spins. The target was 1.7 times abcc1e7c. **It is missed: the gain is 1.2.**

The case is `bench/programs.py service`, here with 300 calls for each of its 256 pairs and ECMP, on a virtual machine of 32 cores (Zen 3) that ran nothing else. Linux's stack was not timed.

| Seconds | 32 threads, two runs | Their CPU | 4 threads |
|---|---|---|---|
| abcc1e7c | 4.1, 3.8 | 21, 19 | 3.7 |
| Before | 4.6, 4.4 | 21, 19 | 3.9 |
| **Work is handed to another thread from 10 µs on, not 40** | 3.5, 3.2 | 20, 17 | 3.1 |
| That, with four times the groups of hosts | 3.6, 3.3 | 43, 41 | 3.5 |
| From 4 µs on, with sixteen times the groups | 5.3, 5.1 | 119, 115 | |
| [Bands](bands.md) of one rack | 3.6, 3.7 | 18, 19 | 3.4 |

The third is kept, for a lone worker whose threads have their own cores and so spin. Its effect on dense runs was not timed.

## Why no more

On one core the run takes 5.1 s. It has about 265,000 activations, each with two switches of process, and the kernel has over half of the samples. So one costs some 19 µs.
There are 0.43 in a virtual µs, and one rack's host can reach another's in 8 to 12 µs. So at best about five run side by side, which would take 1.4 s with the start.
But a host waits until it can end its step of 4 µs, which costs 2 of those on average. And between two activations lie up to five switches, one after the other, at 1 µs and a pass through the lock each.
By estimate that makes 2.7 s, where the target needs 2.3. What is left is the activation itself: a process that spun on a spare core would need no switch. That was not tried.
