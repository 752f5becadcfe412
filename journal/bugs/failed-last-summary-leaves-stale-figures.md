# One failed write of the last summary left an earlier epoch's figures beside the final tables

- **Found by:** a model that failed single calls of a coordinator.
- **How it showed:** the summary said `aborted` at the last epoch but one, and `verify` called the folder broken.
- **Cause:** the summary that was on disk was only stamped `aborted`.
- **Fix:** it is written again with the final figures. If that fails too, it goes on saying `running`.
- **Test:** `test_a_summary_that_has_ended_has_the_figures_of_its_tables`.
- **Cost:** none. [Several failures in a row](failures-in-a-row-leave-aborted-without-tables.md) were mended later.
