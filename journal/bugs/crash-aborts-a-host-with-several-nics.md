# A crash of a host with several NICs aborted the run

- **Found by:** a model's drawn experiments with crashes.
- **How it showed:** "its sockets and its NIC hold more packets than a host may", at the crash's instant.
- **Cause:** a mute NIC gave every waiting packet back to the transmit pool. But one between a host's own NICs lies in the arena. So the pool's claims fell below zero, and the state of an unrelated buffer was overwritten.
- **Fix:** such a packet takes its usual way to the stack, which discards it while the NIC is mute.
- **Test:** `test_a_crash_discards_what_waits_between_a_hosts_own_nics` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** none.
