# CONGA took a slowed link for an idle one

- **Found by:** a model's reading of the code
- **How it showed:** Beside a `rate` fault its flows took three times as long as under ECMP.
- **Cause:** Own code saw each port's rate without faults, so a full link showed a quarter of its load.
- **Fix:** `rate` is the present one, as a real switch knows it. That adds nothing to the interface, and mends `phantom.c`, `backpressure.c` and users' own code alike.
- **Test:** `tests/e2e/switches/test_switch_examples.py`, `test_conga_treats_a_slowed_link...`, and `tests/e2e/switches/test_own_queues.py`, `test_a_ports_rate_follows_the_faults`
- **Cost:** One comparison for each hook. Code that wants the cable's own rate reads it in `start`.
