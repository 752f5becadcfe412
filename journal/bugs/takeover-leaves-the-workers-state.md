# Workers kept their state after a takeover had completed the run

- **Found by:** a model's test of the operator's tools, against the manual's "removed when the run is complete".
- **How it showed:** only if the standby could see the dead coordinator's folder, as on shared storage. The checkpoints stayed until `slowlight clean`.
- **Cause:** the standby's folder passed for [a resumed copy](resumed-copy-wipes-live-state.md), which leaves the state to its unfinished original.
- **Fix:** in a takeover the original needs the state only if its coordinator is alive, or if the workers have served a third folder of the run, since the standby may then have followed a copy.
- **Test:** `test_a_standby_that_completes_the_run_removes_the_state_though_it_sees_the_old_folder`
- **Cost:** A later `resume` in the dead coordinator's folder runs the rest again, as it did where that folder was not visible.
- **Notes:** A `resume` in the standby's folder cannot be told from one in a copy, and still leaves the state.
