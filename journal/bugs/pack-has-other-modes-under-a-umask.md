# A pack's folders had other modes under a strict umask

- **Found by:** a model that read the fix and tried to break it on the real program.
- **How it showed:** Programs saw 700 for 755.
- **Cause:** [The first fix](pack-opens-a-private-folder.md) set only the modes of private folders.
- **Fix:** It sets all, and those of flow and size files too, whose folder in the pack is closed in their place. The pack's own folder still follows the umask.
- **Test:** `test_a_pack_has_the_modes_that_programs_saw`.
- **Cost:** None.
