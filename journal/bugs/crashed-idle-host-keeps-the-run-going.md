# After a crash, a host without programs kept a finished run going

- **Found by:** a model's test of the change that made the model's stack afresh after a crash.
- **How it showed:** a run whose only program exited at 5.5 ms lasted until `stop`, at 10 s.
- **Cause:** the new stack had its timer for incomplete datagrams again. The scheduler tells a stack that the programs have ended only between threads, and such a host has none.
- **Fix:** the wipe tells the new stack.
- **Test:** `test_a_host_without_programs_keeps_no_run_going_after_a_crash` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** none. A reading of every member of the stack's classes found only one more loss: [that datagrams were sent](crash-forgets-sent-datagrams.md).
