# An output disk that filled again and again was taken for a worker's own

- **Found by:** the test that fills the disk at the Nth write
- **How it showed:** 9 of 16 local runs aborted while a worker stored a long file, although room was made after each freeze.
- **Cause:** Three answers that the output disk had room ended a worker's wait. They were counted across different writes, if one got through and the next began to wait between two ticks.
- **Fix:** Any write that gets through starts the count again.
- **Test:** `RoomAsker.blames_its_own_disk_only_if_no_write_gets_through`, and `tests/faults/test_nth_write.py`
- **Cost:** None.
