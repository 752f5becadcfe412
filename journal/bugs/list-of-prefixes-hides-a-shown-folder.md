# After `/usr/local` and `/usr`, the project's own `../traces` silently misses

- **Found by:** an independent test of the fixes of shortened paths.
- **How it showed, and cause:** `bash /experiment/job.sh` tried three prefixes, and the guess took that for a search upwards.
- **Cost:** None.
- **Fix, in model 11:** [A path means what it says](../paths-mean-what-they-say.md). See `tests/e2e/inputs/test_short_name.py`.
