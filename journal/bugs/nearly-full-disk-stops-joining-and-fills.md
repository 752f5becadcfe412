# A nearly full disk joined nothing, and so filled

- **Found by:** a model's test of the fix for `join-takes-the-records-room`.
- **How it showed:** with 12 MB free of 112 the run aborted at epoch 1,170, where the release passed 1,800.
- **Cause:** that fix took a join for a cost only. But a small file takes a whole block, so a join gives room back.
- **Fix:** a short disk joins each piece that fits twice, and removes its single files at once.
- **Test:** `JoinedFiles.give_the_records_their_room`.
- **Cost:** none.
