# Another job's state beside a Python script refused the next job

- **Found by:** a model's test of [a fix](resolve-glob-skips-unshown-files.md).
- **How it showed:** Once `other.state` lay beside `main.py`, `--or-resume` said that the folder's list had changed.
- **Cause:** A worker's whole folder counted as state only within a shown one. Elsewhere it was a neighbour, which listings now name.
- **Fix:** It is no neighbour, unless it leads to something that the experiment names. It is not hidden, since the user's other files may lie in it, and those must not read as missing.
- **Test:** `test_such_a_listing_has_no_report_secret_or_state` in `tests/e2e/inputs/test_hidden_inputs.py`.
- **Cost:** One more look at each neighbouring folder.
