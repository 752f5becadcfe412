# A sweep gave up a run that its machines could hold together

- **Found by:** a model's reading of the code, and the scheduler's simulation
- **How it showed:** A run of 5 GB was aborted on two machines of 4.
- **Cause:** The number of machines came from the estimate alone, and never from a failure.
- **Fix:** Unless `--each` is given, a run that would be given up gets one last try on all machines. It goes last in the queue, since it leaves each idle until all are free.
- **Test:** `tests/cluster/scheduler_test.cpp`, `a_run_is_given_up_only_if_the_memory_of_all_does_not_hold_it`
- **Cost:** A run that no machine can take fails once more. Repeating that try without each machine that refused it took 136 starts of a worker among 16 machines, so there is only one.
