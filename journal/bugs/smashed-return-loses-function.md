# A smashed return address lost its function

- **How it showed:** the backtrace began with `0x4141414141414141 ??`.
- **Cause:** translated code faulted on arriving, where the CPU faults before it leaves.
- **Fix:** each computed transfer stores its offset, and a stop at an address that is not canonical is undone. A `ret` that releases over 40 bytes is not.
- **Test:** `test_a_smashed_return_address_faults_in_its_function` in `tests/e2e/execution/test_translated.py`. The differential test has lost its one exception.
- **Cost:** one store for each return or computed jump.
