# Hooks that wrap a law's saw one packet in a hundred

- **Found by:** a model's reading of the code
- **How it showed:** They counted 10 of 1,000 packets.
- **Cause:** The law's `setup` told the NIC that it may stand in for the hooks, whichever those were.
- **Fix:** The entry compares the transport's hooks with the law's, and takes that back if they differ.
- **Test:** `tests/e2e/rdma/test_own_nic_transport.py`, `test_hooks_that_wrap_a_laws...`
- **Cost:** Such a transport runs without the NIC's shortcuts. An edited copy of `law_hooks.h` still has to delete the line itself.
