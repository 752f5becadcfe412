# A counted kernel paid for its card's checksum

- **Found by:** a model's test of devices.
- **How it showed:** HomaModule received at 21 Gb/s on a counted CPU, and UDP was slower without checksums than with them.
- **Cause:** The driver plays the card, and sums each packet that is not whole TCP or UDP. Those instructions were counted.
- **Fix:** The count is put back after the sum.
- **Test:** `test_the_cards_checksum_costs_the_kernel_nothing` in `tests/counted_linux`.
- **Cost:** None. Counted results move for Homa, SCTP, fragments and UDP without checksums.
