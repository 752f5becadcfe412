# The ideal time of an RDMA flow had the sockets' delays

- **Found by:** playing lone flows
- **How it showed:** Small flows on an empty network had slowdowns of 1.1 to 1.3. With `tx_delay` and `rx_delay` of 5 µs their median was 0.67.
- **Cause:** The formula had those two delays, which RDMA does not pay, and lacked `pcie_delay`. So did the round trips that programs are told.
- **Fix:** With `host.rdma` it has two `pcie_delay`s instead, and none for the acknowledgement, which the NIC sends. Sockets paid only one, on the way out, and would have beaten that,
  so they now pay one on the way in too. A formula for each kind of sender was rejected: a sweep over `tcp` and `rdma` would have had two yardsticks.
- **Test:** `tests/e2e/rdma/test_player.py`, `test_small_flows_on_an_empty_network_take_their_ideal_time_and_a_poll`
- **Cost:** With `host.rdma`, sockets' arrivals pass a delay line.
