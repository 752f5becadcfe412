# A peek at a datagram copied for nothing

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** 60,000 bytes took 422 ns, and their receive 5,746.
- **Cause:** The cost was charged only with the packet's removal.
- **Fix:** A peek pays too.
- **Test:** `test_a_peek_costs_what_a_receive_does` in `tests/e2e/programs/test_fine_print.py`.
- **Cost:** None.
