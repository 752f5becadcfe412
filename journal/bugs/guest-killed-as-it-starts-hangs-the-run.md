# A guest that was killed as it started hung the run

- **Found by:** crowded repeats of a fault test that kills a guest amid shifts. One of 30 stood for five minutes, while `status` said `running`.
- **How it showed:** a worker waited for ever for a host's new process, which had been killed, as a lack of memory would do in a restore or a shift.
- **Cause:** the worker notes a new process once the zygote has answered, and then forgets any death under that id, as that of an earlier process. On crowded cores the killer and the reaper could both come first.
- **Fix:** a process that has been reaped is not noted, so its death stands.
- **Test:** `ProcessGroup.a_death_stands_if_the_process_is_noted_afterwards`. Before the fix, one of ten runs that killed new processes amid forced shifts hung, with that stack. After it, 20 such runs with 505 restores did not.
- **Cost:** a system call for each process that is started.

We first suspected a guest that the test had left stopped, and then a deadlock among the threads after an error.

The fault test was wrong too. It killed the first worker's newest child, which is the idle zygote once all hosts have shifted away, and then missed its recovery in 5 of 20 crowded runs. It now kills a host's process, and demands the same.
