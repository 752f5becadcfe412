# A neighbour's removed file kept a run from being resumed

- **Found by:** a model's test of [a fix](resolve-glob-skips-unshown-files.md).
- **How it showed:** `../notes.txt` was deleted while the run was stopped. Python then imported a shown package from `..`, and the run aborted.
- **Cause:** That listing now needs the neighbours' names, of which the survey keeps only hashes. The launch pinned it only beside a `.py` file that an argument names.
- **Fix:** If Python may run, the launch pins the listing of every folder that holds something shown, as a standby's reserve does, up to 10,000 names each.
- **Test:** `test_python_lists_the_folder_of_a_shown_package_though_a_neighbour_has_gone` in `tests/e2e/inputs/test_changing_inputs.py`.
- **Cost:** Such a launch reads the start of each file in those folders, and `committed/` has their names unless the folder is closed or hidden. They are in the identity only once a guest lists them.
- **Fix, later:** A folder that is more closed than the experiment's is pinned too, in a closed copy, as those below the experiment's are. So is one with over 10,000 names, if it holds a shown module or package, since Python will list it anyway. The test has both.
- **Cost, later:** Such a launch reads the start of all those files. Any other folder of that size is left alone, since a million traces may lie beside the one that is shown. There the manual's bound holds, as for any program that lists it.
