# A host restarted late, since its dead program still paid for a call

- **Found by:** a model's probe of crashes inside long calls.
- **How it showed:** A crash until 2.1 ms lasted over a millisecond longer.
- **Cause:** The wipe waits for the last thread, which went on paying for its batch. It also waited for the RDMA NIC, once for each open device.
- **Fix:** The threads of a dying host neither pay nor wait for a device. See [the new defaults](../pauses-and-crashes.md#the-defaults-reversed).
- **Test:** `test_a_host_that_crashes_at_a_drawn_instant_is_back_on_time_and_fresh` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** One test of a flag in each call.
