# `--set` of a map of sysctls kept its old keys

- **Found by:** a model that read the fix and tried to break it on the real program.
- **How it showed:** The map was merged where it should replace. No release had this for nested maps.
- **Cause:** [Sysctls now get their whole names](null-leaves-a-sysctl-in-force.md), so the old ones no longer stood under the key that was set.
- **Fix:** Setting a map first removes the key in all its spellings.
- **Test:** `ChangedFile.a_key_is_changed_in_any_of_its_spellings`.
- **Cost:** None.
