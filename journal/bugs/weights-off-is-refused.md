# `weights: off` and `telemetry: {}` were refused

- **Found by:** a test of the switch settings against the manual, by a model
- **How it showed:** Status 2, though the manual gives both spellings for any feature.
- **Cause:** The keys were read as a plain list and a plain flag.
- **Fix:** Both take `off` and `{}`.
- **Test:** `tests/e2e/switches/test_fabric.py`, `test_features_without_keys_are_turned_on_and_off_like_the_others`
- **Cost:** None.
