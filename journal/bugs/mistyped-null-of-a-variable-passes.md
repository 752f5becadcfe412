# A `null` for a mistyped variable or sysctl passed

- **Found by:** a model that tried to break [an earlier fix](mistyped-null-of-a-parameter-passes.md).
- **How it showed:** A variant that removed `net.ipv4.tcp_enc` ran as the baseline.
- **Cause:** Any name may be a variable's or a sysctl's, so no reader knew a slip by its name.
- **Fix:** A removal is refused if nothing gave that name: neither the file, nor any variant or scenario, nor an earlier `--set`. A value of `--vary` may still be `null`, since the others share its key.
- **Test:** `ChangedFile.a_variable_or_sysctl_that_nothing_gives_is_not_removed`.
- **Cost:** A file with such an idle `null` must lose it.
