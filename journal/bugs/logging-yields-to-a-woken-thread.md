# On several free cores, a logged line let a woken thread go first

- **Found by:** a model's reading of the code.
- **How it showed:** A rebuilt program with one more line differed at its third send.
- **Cause:** A free call first paid for its instructions, though a free thread owes nothing. That queued it, and a hash broke the tie with the woken thread.
- **Fix:** Only a counted thread pays there.
- **Test:** `test_a_logged_line_lets_no_woken_thread_go_first_on_free_cores` in `tests/e2e/execution/test_side_by_side.py`.
- **Cost:** Ties between threads on several free cores fall otherwise.
