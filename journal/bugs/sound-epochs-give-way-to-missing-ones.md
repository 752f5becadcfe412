# `resume` gave up sound epochs for a longer history whose records it lacked

- **Found by:** a model's reading of the code, and a fault loop's log.
- **How it showed:** after one SIGTERM the summary said `running`, `verify` refused the folder, and `replay` missed an epoch that had been sound.
- **Cause:** the furthest chain of manifests won, whether or not its segments could be had. And a halt dropped the results without closing them.
- **Fix:** another branch replaces sound epochs only if its records reach as far. A halt closes the tables, and whatever ends the run before they are begun again makes the summary say `aborted`. `verify` and `replay` accept such a folder as far as its tables go.
- **Test:** `test_sound_epochs_do_not_give_way_to_a_longer_history_that_lacks_a_part`, `test_a_stop_during_the_wait_for_a_longer_history_leaves_the_results_whole`, `Fork.sound_epochs_give_way_only_to_records_that_reach_as_far`.
- **Cost:** a halt waits for the closing tables.
