# `verify` called a sound run of `transport` beside `tcp` broken

- **Found by:** a model that read a fix and tried to break it.
- **How it showed:** A host sent with one player and received with the other. Its `goodput_bytes` was less than what had come in streams.
- **Cause:** [The new column](loads-table-counts-repeats-as-goodput.md) took the carried bytes wherever all players had reported. Those lack `tcp`'s own headers, which are goodput.
- **Fix:** Streams count whole, and only the reports of datagrams' players are added to them.
- **Test:** `tests/e2e/results/test_fates.py`, `test_a_host_that_sends_datagrams_and_receives_streams_has_their_goodput`.
- **Cost:** The cell is empty if a host's only program gets both streams and datagrams, since its report does not divide them.
