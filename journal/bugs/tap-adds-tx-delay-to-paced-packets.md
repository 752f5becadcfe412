# A packet socket stamped paced packets after `tx_delay`, and all others before it

- **Found by:** a test of [an earlier fix](packet-socket-stamps-paced-udp-early.md).
- **How it showed:** With `tx_delay: 50us`, the first gap of a paced burst was 60,280 ns on the sender, and 10,280 ns on the wire.
- **Cause:** A packet that waited was shown as it joined the NIC's queue, which is after its delay.
- **Fix:** It is shown `tx_delay` before that. Showing every packet after its delay would have moved the stamps of all unpaced ones.
- **Test:** `test_a_packet_socket_sees_paced_datagrams_when_they_leave` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** One more timed event for each paced packet of a tapped host.
