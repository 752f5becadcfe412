# A refused batch of verbs was carried out in part

- **Found by:** a model's reading of the code
- **How it showed:** A program that posted a refused batch again made some of its additions twice.
- **Cause:** hfi1's provider cuts a list into writes of 11 and then 3 requests, and only the first was compared with the queue's room. Nothing checked that the later requests were valid.
- **Fix:** Our provider hands the device the list where it lies, in one call. For `ibv_wr_complete` the device checks every request before it posts any.
- **Test:** `tests/e2e/rdma/test_verbs.py`, `building_long_batches` and `posting_long_lists`
- **Cost:** On a counted CPU a post has fewer instructions. A statically linked program does not load our provider, so its long lists are still cut, and cost a call for each part.
