# A `switch` table beside the code made a program run by single steps

- **Found by:** a model's test of data beside code, against an earlier release.
- **How it showed:** a plain C program that was linked by gold, or with `-z noseparate-code`, had not ended after 30 s.
- **Cause:** `.rodata` shared a page with the code, and an entry of a table spelled `fcos`. The patcher had the page guarded, and it stayed suspect.
- **Fix:** the patcher drops the suspects that lie in a section of data. It keeps the rare spellings, such as `rdrand`'s, since a program can run bytes from there.
- **Test:** `test_a_table_in_the_segment_of_the_code_is_not_changed_or_stepped_for` in `tests/e2e/execution/test_program_state.py`.
- **Cost:** an estimate that a program runs from such a section [shows the real CPU](real-cpu-in-unknown-code.md). Time was not measured.
- **Notes:** a file without section headers is still stepped, as is a page that is guarded for another reason. The result is right, or the watchdog names the cause.
