# A string instruction in the GS segment raised SIGILL

- **Found by:** a model's reading of the translator's limits.
- **How it showed:** `rep movsb` from GS failed the run. So did `xlat`, `maskmovdqu` and gathers.
- **Cause:** The real GS base belongs to the checks, and these have no operand that could be replaced.
- **Fix:** They run as single steps with an FS prefix, while the runtime lends FS the guest's GS base.
- **Test:** `test_strings_tables_and_gathers_can_lie_in_the_gs_segment` in `tests/e2e/execution/test_instructions.py`. The differential test now draws them too.
- **Cost:** None.
