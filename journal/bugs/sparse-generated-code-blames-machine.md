# Sparse generated code aborted the run

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** Code on 34,000 separate pages ended in "cannot protect a guest's code".
- **Cause:** Each watched page cut the real mapping, and nothing counted or undid that.
- **Fix:** The cuts count toward the real process's limit. There all generated code is forgotten and its mappings are made whole.
- **Test:** `test_generated_code_may_lie_on_any_number_of_separate_pages` in `tests/e2e/programs/test_fine_print.py`.
- **Cost:** Generated code is looked up again after about 31,000 pages have been watched.
