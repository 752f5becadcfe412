# Removing an entry of `by_rate` was refused if no port had that rate

- **Found by:** a model that read the fix and tried to break it on the real program.
- **How it showed:** A variant that changed the links' rate could not remove the old rate's entry.
- **Cause:** [Removals now stay in the tree](mistyped-null-in-a-variant-passes.md), and were held to the ports' rates.
- **Fix:** A removed entry need only be a rate.
- **Test:** `ChangedFile.a_parameter_or_a_rate_may_be_removed_unless_that_can_only_be_a_slip`.
- **Cost:** None.
