# Whether a long computation meets the watchdog depends on the machine

- **Found by:** a model's test of clients.
- **How it shows:** a program that computes for about `host.watchdog` without a call completes on one machine, and fails the run by name on a slower one.
- **Cause:** the watchdog counts real CPU time.
- **Why it is open:** only a count of all instructions is the same everywhere. That needs performance counters, which many virtual machines lack, or a
  rewrite of all code. The machine of these tests has no such counter. The run fails by name, and gives no wrong result.
- **What was done:** the time in the runtime's own traps, which differs most between machines, counts little. And what is committed may take twenty times the limit,
  so that a recovery or a `resume` on a slower machine does not fail a stretch that had passed (`a_slower_machine_has_longer_for_what_another_has_passed`
  in `tests/supervisor/host_pool_test.cpp`). It has a limit still, since a program that is not deterministic may loop in the replay alone.
  [The search for spins](busy-machine-steps-into-watchdog.md) counts little too, and no longer grows with the machine's load.
- **Why no other rule will do:** between two calls, all that can be seen of a program without counting is the time that it takes. An endless loop must fail the run,
  and cannot be told from a long one. So some finite computation fails too, and which one follows the machine. Single steps count exactly, but are thousands of
  times slower, and a count that begins when a timer fires follows the machine again. Nothing else reads the watchdog's clock, so a complete run does not depend on it.
- **In overtime too:** taking the watchdog there for a cut-off was rejected. A long computation would leave its output on a fast machine and none on a slow one,
  both in complete runs. Only [a loop that changes nothing](idle-loop-in-overtime.md) is cut off.
