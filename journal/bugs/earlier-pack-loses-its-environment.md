# A pack of 0.3.0 no longer ran in its activated environment

- **Found by:** an independent test of the fixes, with the release's build.
- **How it showed:** its bare `python3` was the system's, so the runs failed. A regression of ee967628.
- **Cause:** today's `pack` refuses a program that needs the shell's PATH, so `sweep` ignored that PATH for every pack.
- **Fix:** today's packs say so in their first line. Any other stored sweep finds a bare program in the shell, as it did.
- **Test:** `test_an_earlier_releases_pack_finds_its_bare_program_in_the_shell`.
- **Cost:** one comment in each packed `experiment.yaml`.
- **Wrong guess:** `program_hashes` cannot decide, since an environment's `python3` is a link to the system's.
