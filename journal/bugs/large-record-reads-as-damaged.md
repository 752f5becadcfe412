# A record of over 2 GiB was stored, and then read as damaged

- **Found by:** a reading of the code, by a model
- **How it showed:** Only in a unit test. No run with so large a record was tried.
- **Cause:** `unseal` had a fixed limit, and `seal` had none.
- **Fix:** The limit is what Zstandard can make of the record's length.
- **Test:** `Stored.a_record_of_over_2_GiB_is_read_back`
- **Cost:** None.
