# `packet_cost` was accepted beside DPDK, and not charged

- **Found by:** a model's table of each setting beside each feature
- **How it showed:** No packet paid, yet flows moved a little, since the cost went into the players' hints.
- **Cause:** The model's costs were read whoever owned the NIC.
- **Fix:** `packet_cost`, `byte_cost` and, under `dpdk`, `nic_queue` are refused where only such hosts would get them, and the hints leave the costs out. The defaults pass, since stored experiments hold them. To charge the cost instead would have charged a counted CPU's 1.5 µs in every rerun of those.
- **Test:** `tests/e2e/switches/test_header_fields.py`, `test_what_only_sockets_obey...`
- **Cost:** Hints on a counted CPU beside DPDK are shorter.
