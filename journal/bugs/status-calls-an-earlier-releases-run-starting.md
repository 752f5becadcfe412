# After an upgrade, `status` called a running run `starting`

- **Found by:** a model that asked today's `status` about a run of be98bc9b.
- **How it showed:** `starting`, with no partitions, after ten commits.
- **Cause:** a roster that was sound, but in another form, was taken for none.
- **Fix:** `status` says that another release runs it, and exits with 2. To read the old roster would not do, since the workers refuse another build.
- **Test:** `test_a_run_of_another_release_is_not_said_to_be_starting`
- **Cost:** none.
