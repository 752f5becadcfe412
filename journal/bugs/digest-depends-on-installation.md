# A digest depended on where Slowlight was installed

- **Found by:** comparing two builds in folders whose names differed in length
- **How it showed:** One binary and one identity gave two digests for short RDMA flows. About 240 of 200,000 completion times differed, the first by 10 ns.
- **Cause:** A bundled guest was told its real path. Static glibc copies that folder's name into the heap, so its length decided which `malloc` needed a `brk`, and each call takes virtual time.
- **Fix:** `/proc/self/exe` and `AT_EXECFN` give a bundled guest one fixed place. Making the guests not ask would have left the release's guests, and the stack's layout, as they were.
- **Test:** `tests/e2e/inputs/test_identity.py`, `test_a_bundled_guest_does_not_learn_where_slowlight_is_installed`
- **Cost:** None. A user's program that is found on the launching shell's `PATH` needs its real folder and still learns it, although the identity leaves that out too.
