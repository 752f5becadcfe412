# The experiment's folder, reached from above, lacked the host's writes

- **Found by:** an operator's test
- **How it showed:** A program rewrote `state`, read `../exp/state` or the same by its absolute path, and got the launching machine's original. The run was complete, with no warning.
- **Cause:** The real folder and `/experiment` were two folders of the host's tree.
- **Fix:** The pin of the real folder has a mark, at which a path goes on in the working folder. A folder that an earlier release stored has no mark, and runs as it ran.
  A virtual environment in the experiment's folder is now always read through `/experiment`, so installed modules keep their times there too. Otherwise every host would compile them into its output.
- **Test:** `tests/e2e/test_paths_above.py`, from `test_the_way_back_into_the_experiments_folder_leads_to_the_working_folder` on
- **Cost:** A program that is named by the real path is pinned under both paths, with one copy. Time was not measured.
- **What was rejected:** A link to `/experiment` as the pin. Listings, the identity and the rules of visibility would each have needed an exception.
- **What is left:** An experiment that lies right in `/tmp`, `/opt` or the like keeps two folders, since programs use those without meaning it.
