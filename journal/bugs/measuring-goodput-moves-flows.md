# On a counted CPU, measuring goodput moved most flows

- **Found by:** a model's reading of the project's own records.
- **How it showed:** 110 of 160 flows of `transport` moved, one by a factor of 3.6. `traffic.measure` moved a few by 4 ns.
- **Cause:** The probe set three variables, and only then did the player sum and format rows. The carried bytes were counted behind a branch on the period.
- **Fix:** Every player has the same three variables in every run, with [a step of 1 µs](step-of-1-ns-stalls-a-releases-player.md), and only a measured host keeps the file. The bundled players append binary rows to a ring in their own memory. A measured host takes them before each call of that thread, so the player does the same either way. `homa` no longer asks its module at the window's end. Instead, a player's datagrams and reports are followed beyond the window, in growing intervals, and a late report is placed backward as any other is.
- **What failed:** Weighed, and not built: setting the variables always on a counted CPU only, which leaves a player that reads the clock for its rows moved on the free one; and a write for each batch, which every run of a bundled player would pay for.
- **Test:** `tests/e2e/baselines/test_blind_players.py`, `test_probes_and_a_later_pause_change_no_flow` and `test_a_player_has_one_environment`; `test_a_report_after_the_window_counts_for_what_came_within_it`. The test of `homa`'s unfinished requests read `new_bytes.csv`, which is now empty. It reads the same sum from the run instead, and its case with a window became the last test here.
- **Cost:** A player that writes rows, as `minimal` does, now writes them in every run. On 128 hosts and a busy machine, three runs of `minimal` took 1.16, 1.58 and 1.57 times the CPU time of the release, and three of `transport` 1.05, 1.22 and 1.05. The builds differed in other fixes too.
