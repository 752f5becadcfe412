# RSS was off under DPDK 20.11

- **Found by:** a model's reading of the card against the `iavf` driver of several releases
- **How it showed:** One of four queues got every packet.
- **Cause:** The card hashed nothing until its driver named the kinds of packet. Older drivers leave that to the physical function.
- **Fix:** All kinds are hashed from a reset on, as after Linux's `i40e_alloc_vsi_res`.
- **Test:** `tests/netstack/card_test.cpp`, `hashes_before_its_driver_has_named_any_kind`
- **Cost:** None.
