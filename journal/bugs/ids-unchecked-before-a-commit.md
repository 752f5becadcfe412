# A flipped bit in a measurement or a completion was committed

- **Found by:** a model that read the code.
- **How it showed:** with a bit of a flow's id flipped in a worker's memory, the run aborted on "an unknown or repeated flow". The epoch was committed by then, so every `resume` did the same.
- **Cause:** the audit before a commit checked the ids of packets' records only.
- **Fix:** it checks the measurements' hosts, nodes and links too. A worker does not know the number of flows, so a host keeps a sum of its completions' hashes until the epoch's end, which also covers their times. A difference costs a recovery.
- **Tests:** `test_a_completion_that_changes_before_its_commit_is_run_again`, `Balance.a_record_of_a_host_that_the_network_lacks_fails`
- **Cost:** two hashes for each flow, and one more pass over the measurements beside the next epoch. A flipped bit in a measured value is still not noticed.
