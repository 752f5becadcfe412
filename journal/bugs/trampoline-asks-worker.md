# A trampoline asked the worker four times a call

- **How it showed:** 200,000 calls took 12.5 s of CPU, against 0.9 s patched.
- **Cause:** a step was known by all its bytes, so each new constant was a request. And steps were filed by their offset in a page, so two pages that both began with code evicted each other.
- **Fix:** a step that moves a constant reads it in place, and a place holds several steps. The first alone gave 12.1 s, and with no evictions it gave 0.5 s.
- **Test:** `test_a_trampoline_does_not_ask_the_worker_for_each_of_its_200_000_constants` in `tests/e2e/execution/test_translated.py`.
- **Cost:** none.
