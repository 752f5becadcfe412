# Whether a long computation meets the watchdog depends on the machine

- **Found by:** a model's test of clients, in the last round.
- **How it shows:** a program that computes for about `host.watchdog` without a call completes on one machine, and fails the run by name on a slower one.
- **Cause:** the watchdog counts real CPU time.
- **Why it is open:** only a count of all instructions is the same everywhere. That needs performance counters, which many virtual machines lack, or a
  rewrite of all code. Neither was tried. The time in the runtime's own traps, which differs most between machines, now counts little.
