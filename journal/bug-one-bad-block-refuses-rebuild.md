# One unreadable block on the only worker made every rebuild refuse

- **Found by:** a review of the change, and then a storage test, by a model.
- **How it showed:** "no worker's copies can be read" at once, though 11 epochs of 12 could be.
- **Cause:** The rebuilder refused if every disk had shown any error.
- **Fix:** That refusal is deleted. What cannot be read is missing like any other part: it is named, waited for until `--join-timeout`,
  and then run again.
- **Test:** `tests/e2e/test_rebuilding.py`, `test_an_epoch_that_the_only_worker_cannot_read_is_run_again`.
  `test_a_listing_that_fails_is_no_empty_folder` expected the refusal. It now expects the wait, with nothing taken, and then the whole
  history.
- **Cost:** A lone disk that fails throughout is waited for, in place of being refused at once.
