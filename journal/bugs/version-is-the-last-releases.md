# `--version` said 0.3.0, as two earlier releases did

- **Found by:** a model's check of the manual against the program.
- **How it showed:** three releases with different results all printed `slowlight 0.3.0`.
- **Cause:** the version was not raised with the model.
- **Fix:** this release is 0.4.0, with model 15.
- **Test:** `test_todays_release_has_a_version_of_its_own`, against the version that the last release's stored folder names.
- **Cost:** kernels and own transports are built once more, since the version is in their cache's key.
