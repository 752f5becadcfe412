# When threads trade cores

**Problem.** On 32 cores `reference-10ms` had become [10% slower than model 12](speed-of-model-13.md). The suspects were the rule that pauses [trades](threads.md), and the earlier hand-over of work.

A laboratory build (4e5a35be) had switches for both, and counted the trades. It ran five rounds with seed 52817, in a drawn order, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else.
A run's time follows what the hypervisor stole during it, so each is given as seconds from launch to exit, and in brackets the stolen core-seconds. Every run verified.

| Trades | Hand-over from | Runs, by stolen time | Trades in a run |
|---|---|---|---|
| abcc1e7c, twice a round | | 8.89 (0.1), 9.17 (0.1), 9.67 (0.6), 10.08 (1.3), 10.10 (1.6), 10.32 (2.3), 10.37 (2.8), 10.84 (5.6), 12.72 (23), 13.64 (36) | |
| **The pause doubles, as it was** | 10 µs | 9.67 (0.3), 10.07 (0.6), 10.58 (1.6), 10.53 (1.7), 10.63 (2.2) | 15 to 299 |
| The same | 40 µs | 9.29 (0.3), 9.77 (0.3), 9.83 (0.3), 10.16 (0.6), 11.25 (6.2) | 23 to 759 |
| None | 40 µs | 9.94 (0.5), 10.09 (0.5), 10.20 (0.8), 9.93 (0.9), 17.87 (128) | 0 |
| No pause | 10 µs | 9.10 (0.1), 9.76 (1.2), 9.86 (1.3), 12.04 (18), 14.06 (45) | 2,400 to 14,600 |
| No pause, as in model 12 | 40 µs | 8.80 (0.1), 8.90 (0.1), 9.49 (0.8), 11.77 (14), 15.86 (70) | 2,000 to 19,400 |
| **A pause by the time lost, and one helper** | 40 µs | 9.40 (0.2), 9.44 (0.5), 9.66 (0.6), 9.84 (1.1), 12.64 (28) | 1,600 to 4,300 |

**The rule had all but switched trades off.** It took every trade with a running task for a stolen core, and doubled its pause, up to 2 s. But a task that is only slow is running too, as all are while programs load, and later a third of the overdue ones.
The coordinator then took cores from pinned tasks unhindered. At equal stealing that cost 5 to 7%. The hand-over shows no effect of its own, and stays at 10 µs for [sparse runs](sparse-runs.md).

## The choice

What harmed [separate machines](inside-a-round.md) was that a helper is stuck for as long as the core is stolen, and that the next helper then got stuck too. So:

- A task has one helper at a time.
- A trade in vain pauses the next for a hundred times its own length, divided by the threads. Such trades then take at most 1% of the threads' time. On four threads a stall of 10 ms pauses them for 250 ms, and on 32 a slow task's 0.1 ms for 0.3.

**Asking first whether the task runs** was not built. Its guests run in another process, whose CPU clock the kernel brings up to date only at its ticks, and whose state reads the same whether it runs or waits for a core.
