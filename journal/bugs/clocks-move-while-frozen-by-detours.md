# Clocks ran on while `status` said `frozen`

- **Found by:** a fault test by a model, with one-way cuts between two workers
- **How it showed:** Up to 8 ms of virtual time passed in answers that said `frozen`.
- **Cause:** A link that was unanswered was taken to stop the run, but its frames can [go by way of a third worker](../stalled-frames.md).
- **Fix:** A worker calls itself cut off by a link only while its clock stands too.
- **Test:** `tests/cluster/peer_port_test.cpp`, `gives_up_a_link_whose_bytes_never_leave`. A fault test with the fault check's load took no detour, passed without the fix, and was not kept.
- **Cost:** None
