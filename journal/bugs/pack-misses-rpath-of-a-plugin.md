# `pack` passed an absolute RPATH that `dlopen` used

- **Found by:** an independent test of the fixes.
- **How it showed:** the pack aborted once the project was gone. So did one with `${F:-/absolute}`.
- **Cause:** the search path was joined only to `DT_NEEDED`, and `-/absolute` passed for relative.
- **Fix:** it is joined to every library that a run read by its real path, and that dash is skipped.
- **Test:** `test_so_is_a_plugins_and_a_default_value`.
- **Cost:** none. A path that is compiled in, or put together from above the project, is still not seen.
