# A pack gave its files other modes than the programs saw

- **Found by:** a model's table of the uses of files.
- **How it showed:** An input of mode 644 in a closed home was 600 in the pack, and the digest differed.
- **Cause:** See [the account](pack-opens-a-private-folder.md).
- **Fix:** The same.
- **Test:** `test_a_pack_has_the_modes_that_programs_saw`.
- **Cost:** None.
