# The sockets' delays multiplied the `rdma` player's timeout

- **Found by:** a model's tests of be98bc9b.
- **How it showed:** With a `tx_delay` and an `rx_delay` of 10 µs, which no RDMA packet pays, a lost last packet cost 268 ms under PFC in place of 67.
- **Cause:** The player took its timeout and its window of writes from `SLOWLIGHT_RTT_NS`, which is the sockets' round trip.
- **Fix:** Hosts with RDMA are also told `SLOWLIGHT_RDMA_RTT_NS`, and the player goes by that. One figure could not serve both, since a socket player may run beside it.
- **Test:** `test_the_sockets_delays_do_not_lengthen_the_players_timeout` in `tests/e2e/rdma/test_nic.py`.
- **Cost:** Results move where `rdma` plays beside those delays.
