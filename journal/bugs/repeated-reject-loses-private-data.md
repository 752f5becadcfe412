# A repeated `rdma_cm` rejection lost its private data

- **Found by:** a test of `rdma_cm` by a model
- **How it showed:** At 5% loss, 13 of 300 rejections had zeros in place of the server's data.
- **Cause:** Of an ended request, only a reason was kept.
- **Fix:** The program's reason and data are kept, and answer a repeated request or reply. The first try still lost them, since destroying an id cleared its offer.
- **Test:** `tests/e2e/rdma/test_verbs.py`, `test_a_repeated_rejection_has_the_programs_words`
- **Cost:** 272 bytes for each ended connection, for 16 s.
