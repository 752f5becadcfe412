# Swift and NSCC ran out of retries in an incast of 10,000

- **Found by:** a model that tested the fix [for probes](swift-probes-choke-a-large-incast.md).
- **How it showed:** 68 and 362 flows never finished. Of 20,000, it was 3,352 and 7,353.
- **Cause:** The queue dropped probes too, so a congested peer passed for a silent one. And flows whose probes were lost together sent the next ones together.
- **Fix:** Each wait after a probe is drawn. A peer counts as congested, and not as silent, if its last reply on this connection acknowledged nothing, or it has so answered another of the NIC's within a timeout. All 20,000 now finish, and NSCC's 10,000 take 86 ms for bytes that need 75.
- **What failed:** Of Swift's and NSCC's 10,000, the draw alone lost 7 and 151, and with the connection's own last reply 0 and 3. Letting congested flows probe less often than once a timeout lost none, but made NSCC's incast of 5,000 take 65 ms for 44.
- **A regression,** which a model that tested this found: a congested peer that then died was never given up, since its silence no longer counted. It counts again, with the doubled retries.
- **Test:** `test_no_pair_runs_out_of_retries_where_probes_overflow_the_queue` and `test_a_peer_that_dies_while_congested_is_given_up` in `tests/e2e/baselines/test_wide_incast.py`.
- **Cost:** A dead peer is given up after 8 to 16 timeouts, as under go-back-N, or after 255 if it died while congested. Results with more than one probe in a row move.
