# Packets that found a receive ring full were in no log

- **Found by:** a model's test of the sockets against the manual
- **How it showed:** 92 of 100 packets were lost, and counted as goodput.
- **Cause:** A packet was settled when it joined the socket's queue, and thrown away later on its way to the ring.
- **Fix:** It joins only if the ring has a frame for it.
- **Test:** `tests/e2e/dpdk/test_rings.py`, `test_a_full_ring_beside_the_stack_drops_too`
- **Cost:** None.
