# `tx_delay` undid a UDP socket's pacing

- **Found by:** a model's test of the sockets against the manual
- **How it showed:** With 50 µs, the first six datagrams of each burst left back to back.
- **Cause:** The delay ran from the call, and so swallowed the start of the schedule.
- **Fix:** A packet that pacing holds back pays its delay, drawn or not, from its own turn. A time of `SO_TXTIME` stays the card's.
- **Test:** `tests/e2e/sockets/test_pacing.py`
- **Cost:** None for sockets that do not pace.
