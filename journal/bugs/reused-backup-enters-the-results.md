# What a reused backup kept of an earlier run entered the results

- **Found by:** a model's test of backups without `--delete`.
- **How it showed:** `resume` of a complete run put the earlier run's retransmissions into a right summary, and `verify` passed. `report` drew a left-over `tcp.csv`, and a left-over `ports.csv` made the run `BROKEN` for good.
- **Cause:** all three took a file that exists for one that the run wrote.
- **Fix:** `verify` and `report` go by `files.csv`. `resume` sets aside any file in a host's folder that no epoch wrote, and that the tables would read.
- **Test:** `test_what_a_reused_backup_keeps_of_an_earlier_run_enters_no_result`
- **Cost:** `files.csv` is read once more for each optional table that exists. A run that has not ended has no list, so its partial report [goes by its experiment](running-backup-draws-earlier-tables.md).
