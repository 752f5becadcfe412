# A sweep gave up a run that its machines could hold together

- **Found by:** a model's reading of the code, and the scheduler's simulation
- **How it showed:** A run of 5 GB was aborted on two machines of 4.
- **Cause:** The number of machines came from the estimate alone, and never from a failure.
- **Fix:** Unless `--each` is given, a run that would be given up gets one last try on all machines. It goes last in the queue, since it leaves each idle until all are free.
- **Test:** `tests/cluster/scheduler_test.cpp`, `a_run_is_given_up_only_if_the_memory_of_all_does_not_hold_it`
- **Cost:** A run that no machine can take fails once more. Repeating that try without each machine that refused it took 136 starts of a worker among 16 machines, so there is only one.

The first version passed the simulation, and failed on real processes under a stand-in for the OOM killer, in three ways. A run that aborts at a loss has often been lent another machine by then, and so did not count as stranded.
The machine that it had just killed was left out of "all". And the last try left out one worker after another before it [parted its hosts](unequal-guests-abort-on-full-machines.md). The last of these has no test in CI.
