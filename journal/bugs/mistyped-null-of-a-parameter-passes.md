# A variant that removed a mistyped parameter ran as the baseline

- **Found by:** a model that read the fix and tried to break it on the real program.
- **How it showed:** `parameters: {gian: null}` kept the baseline's gain.
- **Cause:** [The first fix](mistyped-null-in-a-variant-passes.md) covered maps whose keys are fixed. Here the code says which there are.
- **Fix:** A removal is refused if the parameter was never given and the code does not ask for it. A variant with another transport may still remove the first one's. The names of variables and sysctls cannot be checked so: any may be compared with its absence.
- **Test:** `ChangedFile.a_parameter_or_a_rate_may_be_removed_unless_that_can_only_be_a_slip`.
- **Cost:** None.
