# A second power cut was blamed on memory

- **Found by:** power cuts on 64 machines, and then a model's reading of the code
- **How it showed:** Every later recovery gave work to the slowest machines.
- **Cause:** Any loss before the first reviewed epoch counted as a lack of memory, for good. See [the account](small-team-aborts-when-guests-grow.md).
- **Fix:** A lost worker points to memory only if its memory was nearly full, or a second is lost in new work with no commit between. Even then the hosts are spread only for a while.
- **Test:** `tests/cluster/capacity_test.cpp`, `a_second_loss_in_a_replay_is_not_taken_for_a_lack_of_memory`. It waits for the replay, since a second loss in the new work just after it does point to memory.
- **Cost:** A worker that the kernel kills without warning costs two recoveries before the others are brought in.
