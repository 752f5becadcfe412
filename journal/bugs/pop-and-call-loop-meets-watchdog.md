# A loop of only `pop` and `call` met the watchdog on a counted CPU

- **Found by:** a model's test of programs.
- **Cause:** Translated code tested its budget at backward jumps, computed transfers and returns, but not at direct calls.
- **Fix:** Each direct call that leads backward tests it too, in five instructions that take no branch. The way out, which `jrcxz` must reach within 127 bytes, lies inside a long `nop`.
- **Tried first:** Six instructions with a taken branch, which seemed to cost 6 to 11%.
- **Why not only in such loops:** Whether code stops must follow from the one instruction, since single steps, fragments and whole files must stop alike.
- **Test:** `test_a_loop_of_only_pop_and_call_meets_its_signal` in `tests/e2e/execution/test_counted_cpu.py`. The translator's differential test holds the new rule.
- **Cost:** On a crowded machine, the medians of 7 to 15 alternating runs rose by 4, 10 and 2% for a recursive `fib(40)`, and by 1 and 4% for Python's `json`. The best runs moved by −13 to +9%, so the noise is as large.
  A counted program may meet a signal, and a thread the end of its turn, a few instructions sooner.

`Pool.a_slower_machine_has_longer_for_what_another_has_passed` had used such a loop to reach the worker's own watchdog. After the fix it passed only on a crowded machine. It now uses slow instructions, and fails without the slack that it tests.
