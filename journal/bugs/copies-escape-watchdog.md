# A loop of large copies met only the machine's watchdog

- **How it showed:** in reading the translator.
- **Cause:** a repeated string instruction counted as one.
- **Fix:** `rcx` is added to the count before it, and what is left of `rcx` is taken off after it or at a fault. So a fault that only some machines take changes nothing. It then tests the budget by the count's sign, since it can pass the 32 bits that jumps test.
- **Test:** `test_and_the_repetitions_of_a_string_instruction` in `tests/e2e/execution/test_translated.py`.
- **Cost:** twelve instructions each.
