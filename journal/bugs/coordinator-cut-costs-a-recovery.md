# A short cut of the coordinator cost a recovery when it healed

- **Found by:** a model's reading of the code, and then a run under cuts
- **How it showed:** Once the first worker was heard again, the others had `been silent for 5.2 s`.
- **Cause:** The cut counted as each worker's own silence as soon as one was back.
- **Fix:** A silence that all have shared gets the whole timeout.
- **Test:** `tests/cluster/coordinator_test.cpp`, `so_does_one_that_is_heard_again_later_than_others_that_were_silent_with_it`
- **Cost:** A machine that dies during such a cut is waited for until the timeout.
