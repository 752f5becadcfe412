# SIGTERM to a resumed run waited until all old tables were written again

- **Found by:** a model's reading of the code
- **How it showed:** With a full trace of 50 ms on 128 hosts, the stop took about 20 s, and the time grew with all that was committed.
- **Cause:** Nothing that wrote old epochs again looked at the signal: the backlog, the mending of damaged results, and the search for the files that the last attempt wrote.
- **Fix:** They get three seconds from the signal. The tables then end with the last epoch that was written, and the summary says `aborted` and how far they reach. That is the state that a full disk already left, so `verify` and `resume` know it.
  The search now comes before anything is changed, so a stop during it leaves the old results whole. Stopping at once was rejected, since every short run would then lose tables that it could have had in a moment.
- **Test:** `test_a_resumed_run_stops_before_it_has_written_all_old_epochs_again`
- **Cost:** Until the next `resume`, the tables may be shorter than they were before this one.
- **What remains:** A program's failure still gets all tables, since its report needs the hosts' files. The search cannot be stopped while damaged results are being mended.
