# `rcpps` in generated code gave the real CPU's estimate

- **Found by:** a lead from the manual's caveats.
- **How it showed:** 0.333312988 for 0.333333343.
- **Cause:** the search looked only for trapped instructions.
- **Fix:** it looks for estimates too, and the guard patches or carries them out. In known functions the runtime also carries out `xsave`, `xsaveopt` and `fnsave`, which showed the maker in a few unused bytes. [What is left](real-cpu-in-unknown-code.md).
- **Test:** `test_nothing_shows_the_maker_of_the_cpu` in `tests/e2e/execution/test_program_state.py`.
- **Cost:** A page with such an instruction runs by single steps until all are reached; not measured.
