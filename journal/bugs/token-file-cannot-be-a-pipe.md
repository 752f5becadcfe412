# `--token-file` failed if it was a pipe

- **Found by:** a model's reading of the project's records
- **How it showed:** `cannot make canonical path`, and status 1.
- **Cause:** Its path was resolved, to hide it from guests.
- **Fix:** A pipe holds nothing to hide.
- **Test:** `tests/e2e/cluster/test_cluster.py`, `test_the_token_may_come_through_a_pipe`
- **Cost:** None.
