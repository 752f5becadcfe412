# Unsignalled writes grew slower after 2 MiB

- **Found by:** a model's reading of the code
- **How it showed:** Of 100 equal round trips, the 33rd to the 64th took 2 µs more.
- **Cause:** A request takes its bytes along only while less than 2 MiB is outstanding and no fence waits. The host learned of ends only from completions, which unsignalled requests lack.
- **Fix:** The NIC tells of those ends by an event that wakes nobody. The places in the send queue are still freed only by a completion.
- **Test:** `tests/e2e/rdma/test_verbs.py`, `writing_unsignaled`
- **Cost:** An event of 32 bytes for each unsignalled request that carried its bytes.
