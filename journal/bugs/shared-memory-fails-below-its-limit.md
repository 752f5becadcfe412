# 2.5 GiB of shared memory exceeded the limit of 3 GiB

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** The fifth segment of 512 MiB failed the run.
- **Cause:** Each asked the arena for a further page to align itself, and was rounded up by a quarter. So was each extent of a file.
- **Fix:** The arena hands out aligned pages of the exact size. A first version cut new segments from larger free ones before merging those, and stranded the rests. Small chunks between the segments were wrongly blamed for that.
- **Test:** `test_shared_memory_counts_by_its_size` in `tests/e2e/programs/test_fine_print.py`.
- **Cost:** None.
