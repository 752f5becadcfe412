# A rebuild wrote private hashes and texts into an open file

- **Found by:** a tester's reading of the code
- **How it showed:** `committed/run` was stored as the workers hold it, with the usual mode, until the folder was opened.
- **Cause:** The record carries copies of the closed files, and is stripped of them only once they are restored.
- **Fix:** A record that has them is made with mode 0600. Stripping it first was rejected: a crash in between would lose the texts.
- **Test:** `tests/cluster/run_record_test.cpp`
- **Cost:** None
