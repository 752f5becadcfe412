# A module's work becomes free once it has read the clock 4,096 times

- **Found by:** a model's test of [the fix for a kernel's polls](kernel-poll-costs-a-counted-cpu-4096-rounds.md), which caused it.
- **How it shows:** On a counted CPU 4,000 stamped records take 692 µs, and 5,000 take 59.
- **Cause:** The kernel's clock stands still during a call. So 4,096 reads are taken for a wait, whose rounds are then taken back.
- **Why it is open:** At that read a short wait and long work have done the same, and either may end soon after. Only a clock that moves early is right for both.
- **Built, and not kept:** After every 16 reads a call stops in the kernel until its thread has paid, and nothing is taken back. The script then passed, with 703 and 880 µs.
  But the kernel has one CPU and does not count its locks, so no other task may run during such a stop:

  | | Today | With it |
  |---|---|---|
  | Another core's `recv` beside 4,000 stamped records | 0.6 µs | 703 µs |
  | 80 MiB over TCP between hosts of one core, with no module | 12.53 ms | 12.72 ms |

  So on several cores it gives a new wrong answer, to calls that are right today. On one core the hold is harmless, but it moves every stock result, and leaves the bug in kernel threads and interrupts.
- **Weighed, and not built:**
  - A clock that runs ahead by the call's count is seen by other cores and by timers.
  - Taking the rounds back only until the clock has caught up with them still frees work that ends meanwhile.
  - A loop whose registers recur is a wait, but so is one that counts its rounds.
  - A higher count for loops without `cpu_relax` only moves the edge.
- **What would do:** a kernel that can be preempted, or has a CPU for each core.
- **Test:** Its script, which is expected to fail.
