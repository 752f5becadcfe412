# A `resume` that was stopped forgot that the folder had been lost

- **Found by:** a model's test of the fix for `status` on a lost folder.
- **How it showed:** `status` gave 10 s. The folder was lost, resumed on a worker that had left early, stopped by SIGTERM and resumed again. `status` then gave 3 s, with the holder of the rest still to join.
- **Cause:** the doubt lived in `.roster`, which a kill leaves but an orderly end removes.
- **Fix:** it is the file `committed/may-lack-commits`, made before the run's record is stored again. It goes once no other disk can join, or the run ends for good. The roster has no such field any more.
- **Test:** `test_status_gives_no_figure_while_workers_may_bring_more_of_a_lost_folder`, with SIGTERM.
- **Cost:** a folder that is stopped in doubt has no `committed_ns` in `status` until a later `resume` settles it. Its summary has `virtual_ns`.
