# Failed disk calls in a row left `aborted` beside stale or missing tables

- **Found by:** a model that failed calls of a coordinator.
- **How it showed:** the summary said `aborted`, and `verify` found `hosts.csv` missing.
- **Cause:** the last resort, which withdraws all results, was meant for a full disk. Any error led there, and it stamped whatever summary was on disk, even if the withdrawal had failed. A summary that could not be read also counted as none.
- **Fix:** whole tables are kept, and their summary is tried again. After a withdrawal the closing tables of no epochs are tried, which fails only for lack of room, since the disk has just taken a summary. If the withdrawal fails, the summary goes on saying `running`. An error in reading it is an error.
- **What failed:** only to skip the stamp after a failed withdrawal. Two failed renames then led into a withdrawal that succeeded, and left no closing tables.
- **Test:** `test_a_summary_that_has_ended_has_the_figures_of_its_tables`, with one to three failures in a row
- **Cost:** none.
