# A module's work becomes free once it has read the clock 4,096 times

- **Found by:** a model's test of [the fix for a kernel's polls](kernel-poll-costs-a-counted-cpu-4096-rounds.md), which caused it.
- **How it shows:** On a counted CPU 4,000 stamped records take 692 µs, and 5,000 take 59.
- **Cause:** The kernel's clock stands still during a call. So 4,096 reads are taken for a wait, whose rounds are then taken back.
- **Why it is open:** At that read a short wait and long work have done the same, and either may end soon after. Only a clock that moves early tells them apart. Three ways were weighed, and none built:
  - Stalling after a few reads would also stall ordinary long calls, and hold the one kernel against the other cores.
  - A clock that runs ahead by the call's count is seen by other cores and by timers.
  - A higher count for loops without `cpu_relax` only moves the edge.
- **Test:** Its script, which is expected to fail.
