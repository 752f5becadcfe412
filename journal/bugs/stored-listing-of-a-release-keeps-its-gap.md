# A release's stored listing keeps its gap under `--set`

- **Found by:** a model's test of [a fix](resolve-glob-skips-unshown-files.md).
- **How it showed, and cause:** see `tests/faults/known_bugs/inputs/stored-listing-of-a-release-keeps-its-gap/README.md`.
- **Fix:** None was built. It is open. `pins_under` could drop an earlier model's listing that is marked as withheld. But the stored folder has only hashes of the missing names, so the new listing would be today's. Without the project, a sound run that only imports there would then be refused.
- **Test:** That case, which is expected to fail.
- **Cost:** None.
