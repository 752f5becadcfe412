# gdb could not read the payload that a module was sending

- **Found by:** a model's reading of the project's own records.
- **How it showed:** "Cannot access memory", at ten stops of ten.
- **Cause:** A payload that repeats is only noted, at an address where nothing is mapped. gdb reads the real process, so the fault that would store the page never came.
- **Fix:** A debugged kernel notes no payloads, as it packs no pages. That shortcut changes no result.
- **Test:** `test_gdb_reads_the_payload_that_a_module_is_sending` in `tests/e2e/linux/test_linux_modules.py`.
- **Cost:** Such a replay copies each payload.
