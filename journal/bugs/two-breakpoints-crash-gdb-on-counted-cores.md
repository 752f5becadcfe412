# Two breakpoints crashed gdb on counted cores

- **Found by:** a model's fuzzer of racing threads, replayed under gdb.
- **How it showed:** After five hits gdb aborted with an internal error.
- **Cause:** gdb steps one thread over a breakpoint, and takes it that no other runs. But an access first lets the others catch up, and one of them met a breakpoint.
- **Fix:** The instruction beneath a breakpoint does that wait before the stop. If others still run during a lone step, as in a call that blocks, the server ends that step for gdb before it reports their stop.
- **Test:** `test_gdb_sees_each_hit_of_two_threads_on_counted_cores` in `tests/e2e/programs/test_replay.py`.
- **Cost:** None.

The first attempt had only the server's part, and interrupted the step with a signal that gdb ignores. gdb then forgot its place at the other thread's stop, and counted the first thread's hit twice.
