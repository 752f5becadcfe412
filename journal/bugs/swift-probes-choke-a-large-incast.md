# Selective repeat's probes choked a large incast

- **Found by:** independent tests of the release, by a model.
- **How it showed:** Of 5,000 flows of 20 kB into one link of 25 Gb/s, Swift finished under 15% and NSCC 20%. The link carried 2.4 million packets for 25,000 of data.
- **Cause:** A flow probed while it only waited for its pace, and each answer ended its back-off. Probes found room in a queue where data did not.
- **Fix:** Such a flow sends no probe. Only data that gets through ends the back-off, and the wait after a fruitless answer is drawn from one to two of its length. While a peer answers and no data reaches it, each retry lasts twice as long as the last. Swift now takes 45 ms and NSCC 40, for bytes that need 33, with 56,000 and 63,000 packets.
- **What failed:** The first rule alone passed the case, but Swift behind a deep buffer and NSCC still finished under a fifth. With the back-off too, pairs ran out of retries instead: a flow that had waited a whole timeout to probe took its peer for silent.
- **Test:** `tests/e2e/baselines/test_wide_incast.py`, for each bundled transport with congestion control but `sctp`. That finishes too, in 0.9 s, but is too slow to emulate there. NSCC with trimming collapses before and after this fix, [as its reference does](nscc-collapses-in-a-wide-trimmed-incast.md).
- **Cost:** A pair whose long packets are all dropped, while its probes pass, fails after 255 timeouts and not 8.
