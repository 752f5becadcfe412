# The frames of one DPDK ring left out of order

- **Found by:** a model's checker of DPDK's frames
- **How it showed:** Frames of priority 7 passed up to 16 KiB of their own ring, and starved other rings.
- **Cause:** Each fetched frame went into the NIC's strict priority for its TOS.
- **Fix:** The port has one traffic class, as a virtual function without DCB has. To hold a frame back until its ring's others had left would have idled the link for a `tx_delay` at each change of priority.
- **Test:** `tests/netstack/card_test.cpp`, `a_ring_keeps_its_order...`
- **Cost:** A pause of one priority holds all of the port's rings.
