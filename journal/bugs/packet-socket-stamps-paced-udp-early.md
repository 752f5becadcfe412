# A packet socket stamped paced UDP when it was written

- **Found by:** a model's comparison of the two stacks.
- **How it showed:** `tcpdump` on the sender showed a burst, where the wire had even gaps.
- **Cause:** The model's tap lay before the pacing. Linux's lies behind the qdisc.
- **Fix:** A packet that waits for its time is shown to the tap when it joins the NIC's queue.
- **Test:** `test_a_packet_socket_sees_paced_datagrams_when_they_leave` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** None.
