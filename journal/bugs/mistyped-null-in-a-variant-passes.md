# A variant that removed a mistyped key ran as the baseline

- **Found by:** a model's reading of the code.
- **How it showed:** `lossy: {switch: {pcf: null}}` had PFC, and the baseline's digest.
- **Cause:** A removal of a key that was not there was dropped, so that it would not make the map around it and turn a feature on. No reader ever saw the key.
- **Fix:** A removal stays in the tree as an absent entry, below maps that stay absent. The section's reader then refuses an unknown key as anywhere else. `drop_idle_removals` is gone.
- **Test:** `ChangedFile.removing_an_unknown_key_is_refused_wherever_it_is_written`.
- **Cost:** A slip below a feature that is off, as in `pfc: {prioritis: null}` without PFC, still passes, and has the effect that was meant: none.
