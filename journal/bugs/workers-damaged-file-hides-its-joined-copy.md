# A worker's damaged file hid its sound joined copy from `resume`

- **Found by:** a model's test of the fix for `refused-resume-deletes-joined-epochs`.
- **How it showed:** a lost folder's epoch was run again from time zero.
- **Cause:** a file of its own now outranks a joined one, and another machine's disk offered only the first.
- **Fix:** a reader that refuses the first copy asks for the joined one by a suffix to its name.
- **Test:** `test_a_workers_damaged_file_does_not_hide_its_joined_copy`.
- **Cost:** one more read for a file that is missing or damaged.
