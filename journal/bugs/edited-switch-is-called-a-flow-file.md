# An edited switch was blamed on a flow, size or topology file

- **Found by:** a model's evaluation as a newcomer
- **How it showed:** After an edit of `switch.own`'s code, a sweep's refusal and a report both blamed kinds of file that the experiment did not have.
- **Cause:** Both saw only that the settings' hash differed, and guessed why.
- **Fix:** The sweep compares the texts that the run stored with today's, and names those that differ, headers too. The report names the files whose versions differ.
- **Test:** `tests/e2e/reports/test_edited_files.py`
- **Cost:** None.
