# A switch's messages were goodput in one table only

- **Found by:** independent tests of the release, by a model.
- **How it showed:** `verify` called a sound run broken.
- **Cause:** The worker left them out of the rows, after the host had added them to its totals.
- **Fix:** They are left out where they arrive, at a socket or at the RDMA NIC.
- **Test:** `tests/e2e/results/test_fates.py`, `test_a_switchs_messages_are_in_neither_table`.
- **Cost:** None.
