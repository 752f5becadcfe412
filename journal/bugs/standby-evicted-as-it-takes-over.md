# Under Kubernetes, a standby that was evicted as it took over never resumed

- **Found by:** a model that ran the manifest's commands, with an eviction just after the vote. It is what [the earlier fix](evicted-standby-never-finishes-its-run.md) left.
- **How it showed:** the next pod started as a standby again, and waited for a head that was gone.
- **Cause:** the manifest looked for "took over" in `events.log`, which is written only once the run has been opened.
- **Fix:** the standby syncs a line of its own to that log when it stops following, if it has won the vote. It does so too if a signal ends it, even while it waits out the leases. The manifest looks for that line.
- **Test:** `test_a_standby_that_is_stopped_once_it_has_won_leaves_the_line_that_its_pod_looks_for`, and `test_kubernetes.py` for what the pod then does.
- **Cost:** One sync in a takeover. A standby that is killed outright before that line, or stopped before it has its votes, still needs a `resume` by hand.
- **Notes:** The raised term in `committed/` would not do: nothing in it says whose it is, and a shell cannot read it.
