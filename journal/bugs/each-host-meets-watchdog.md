# Hosts that all looped met the watchdog one after another

- **How it showed:** a run with one endless loop in all its hosts took a watchdog's time for each.
- **Cause:** a pack runs its hosts in turn, and the worker collects none until all have paused.
- **Fix:** the worker's periodic look tells each host from which time a failure of its own would not be the first. One that computes at or after that gives up. Abandoning the pack would have let placement choose the host that is named.
- **Test:** `test_hosts_that_all_loop_meet_the_watchdog_once` in `tests/e2e/execution/test_translated.py`.
- **Cost:** none while nothing fails. Hosts with processes of their own that share a core still reach the watchdog side by side.
