# With several NICs, ideal times depended on where epochs ended

- **Found by:** comparing every table of seeded random experiments on several placements
- **How it shows:** two runs with one digest differed in `ideal_ns` and `slowdown` of short, early flows, by 3% in one case, and so in the summary's percentiles.
- **Cause:** each NIC lists how its largest packet grew. `PacketSizes` joined a host's lists one after the other, and searched them as if they were in order of time.
- **Fix:** it sorts an epoch's records first.
- **Test:** `PacketSizes.takes_the_packets_of_a_hosts_nics_in_order_of_time`.
