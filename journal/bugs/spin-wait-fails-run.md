# `pthread_spin_lock` met the watchdog

- **Found by:** a lead from the manual's caveats.
- **How it showed:** two threads that read the clock under a spin lock failed the run as an endless loop.
- **Cause:** a turn ended only at a call, and the waiter made none.
- **Fix:** the patcher sends `pause` to the runtime, by a stub that needs no free register, or by a trap. After 256 with no call between, each is a `sched_yield`. A `pause` that runs straight into a call is left alone, as is one in generated code.
  A loop without one is found by single steps once the host's clock has stood still: if registers and memory repeat, it can never end by itself, so it yields
  at a fixed point of its round (`runtime/sched/pure_spin.cpp`). [What is left](spin-that-counts.md).
- **Test:** `test_a_thread_that_spins_lets_the_other_run`, `test_a_bare_spin_ends_at_the_same_times_in_every_run` and the two after it, in `tests/e2e/execution/test_program_state.py`.
- **Cost:** Long loops of `pause` now take virtual time. The wall time was not measured.
