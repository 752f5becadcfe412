# A benchmark that had finished was called an endless loop

- **Found by:** a model's test of the fix of [the loop that timed its own work](timing-loop-hangs-dotnet.md).
- **How it showed:** A program timed seven doubling sizes and then polled the clock until 2 s. The run was aborted.
- **Cause:** Growing computations and then clock reads were taken as proof that the same loop went on.
- **Fix:** They now only cause a rehearsal (`exec/rehearsal.hpp`): the thread runs ahead with a clock that leaps an hour, and that is undone. The run fails only if the loop counts nothing, outlasts a leap between two of its reads, and is ended by one between two others. A wait for a deadline ends wherever the leap falls. The proofs that skip loops were not used, since they cannot follow floating point.
- **Test:** `test_a_benchmark_of_doubling_sizes_may_poll_the_clock_once_it_is_over` in `tests/e2e/execution/test_waits.py`.
- **Cost:** Up to 12 million single steps after each such computation of over a billion instructions. An endless timing loop that also counts its tries no longer fails the run.
