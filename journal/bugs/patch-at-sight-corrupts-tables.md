# The code guard overwrote constants and `switch` tables

- **Found by:** a model's test of data beside code, against native runs and an earlier release.
- **How it showed:** a plain C program that was linked by gold printed a wrong sum, with exit 0. Another died of SIGSEGV. Tables beside generated code changed too.
- **Cause:** [for Java's sake](java-math-single-stepped.md) the guard patched bytes that control had not reached, if all around them decoded well.
  A regular table does: entries from -9984 to -9729 spell `fcos`.
- **Fix:** that test is gone. The guard changes a byte that is reached, or an estimate in a function that it knows whole, in private anonymous memory alone.
  Such a function begins with HotSpot's four bytes that open a frame and ends with the two that close it. All between is instructions, each jump meets one
  of them, no other way leads out, and a path from the entry leads to the estimate.
- **Test:** `test_a_table_beside_generated_code_is_not_changed` and `test_a_table_in_the_segment_of_the_code_is_not_changed_or_stepped_for` in
  `tests/e2e/execution/test_program_state.py`. The guest `rare_estimate` now holds such a function, since its earlier bytes could not be told from a table.
- **Cost:** a generated `xsave` and its kind [show the real CPU again](real-cpu-in-unknown-code.md), so their test went. Another compiler's
  unreached estimate keeps its page stepping. Time was not measured.
- **What failed:** with no patch before arrival at all, 20,000 calls of Java's `log`, `exp`, `sin` or `pow`, or of its checksums, whose stubs share those pages,
  had not ended after 20 s. One pass over a function was too few: in `pow` only a jump backwards leads to one estimate.
- **Notes:** a program that reads back such a function's bytes sees the patch, as it does in any known function.
