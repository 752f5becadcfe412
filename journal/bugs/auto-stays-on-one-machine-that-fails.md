# `--workers auto` aborted on one machine beside three idle ones

- **Found by:** a model's reading of the code, and then a run
- **How it showed:** Guests forked late. Each machine in turn got all the hosts, and was left out.
- **Cause:** The sizer forgot the size that it had come from after 1.4 s. See [the account](small-team-aborts-when-guests-grow.md).
- **Fix:** A failure at work brings in all machines, and the sizer asks whether a size can hold the processes that were seen.
- **Test:** `tests/cluster/capacity_test.cpp`, and `a_failure_that_a_smaller_share_may_mend_is_a_recovery_like_any_other`
- **Cost:** As there.
