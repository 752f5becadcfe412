# `--set KEY=` gave the default

- **Found by:** a tester's check of a lead
- **How it showed:** `--set seed=$SEED` with no such variable ran seed 1, though the file had 5.
- **Cause:** Empty text is null in YAML, and null removes a key.
- **Fix:** An empty value is refused, and the message names `null`.
- **Test:** `tests/e2e/traffic/test_as_written.py`, `test_a_set_without_a_value_does_not_give_the_default`
- **Cost:** A script that removed a key so must write `null`.
