# Seeking an installed tool first stopped the run

- **Found by:** an independent test of the fixes.
- **How it showed:** `command -v tool || echo /experiment/../bin/tool` aborted, and so did such a `dlopen`. It came with b58adc3a.
- **Cause:** The search's probe of `/bin/tool` was taken for the written path, shortened.
- **Fix:** A miss in `/usr/bin`, or in a folder below `/lib`, explains one later miss of that name in `/bin` or `/lib`. A second one, as of a fallback that was shortened, still stops the run.
- **Test:** `tests/e2e/inputs/test_paths_of_two_meanings.py`, `test_the_machine_may_be_searched_before_the_neighbour`
- **Cost:** The probe is still named under `unsupported_calls`.
