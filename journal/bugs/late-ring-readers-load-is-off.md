# A player that reads a ring late has a wrong carried load

- **Found by:** reading the code, after [the fix for Linux's stack](late-readers-load-is-off-on-linux.md).
- **How it showed:** on a slow counted CPU, `transport-dpdk` had 372,736 bytes in `loads.csv` for 555,610 in `goodput.csv`.
- **Cause:** a ring is read without a call, so the host cannot tell when.
- **Fixed for the bundled player:** it reports all else that it read in the period as `framing`. By as much as the two rows differ from what came, the figure is in doubt.
- **Open:** a user's player without that row. To doubt all such reports would take the figure from players that keep up, and that follow the last release's manual.
- **Test:** `test_has_no_carried_load_if_it_reads_its_ring_late` in `tests/e2e/dpdk/test_dpdk_transport.py`. The script in `tests/faults/known_bugs` shows the rest.
- **Cost:** a few instructions for each datagram, so `transport-dpdk` moves on a counted CPU.
