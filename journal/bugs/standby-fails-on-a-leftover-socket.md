# A socket in the experiment's folder failed the run on a standby's machine

- **Found by:** a model, by a table of uses of files.
- **How it showed:** The standby took it for a file that is not shown.
- **Cause:** A socket is hidden by its kind, which a machine without the project cannot see.
- **Fix:** [Its miss is pinned at the launch](standby-misses-an-editors-file.md).
- **Test:** `test_a_standby_without_the_project_knows_what_no_listing_holds`.
- **Cost:** None.
