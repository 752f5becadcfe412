# `Path(folder).resolve().glob(...)` skipped files that were not shown

- **Found by:** a tester of [the fix before](pathlib-glob-skips-unshown-files.md).
- **How it showed:** A sum was 10 in place of 60, with a warning. An optional `import` of a module that was not shown took its fallback. And `importlib.metadata` stopped a sound run.
- **Cause:** A listing that lacked files stopped the run, unless three questions for the folder's status made it look like `importlib`'s. No count tells what a program makes of a gap, and `importlib` itself makes something of it.
- **Fix:** There is no gap. A folder that holds anything that programs may read lists its other names too, and using one stops the run, as any lookup does. The count is deleted. Other folders still stop at the listing, so no worker can list a folder of documents alone. The launch notes the neighbours and pins the listing beside a `.py` file, and a reserve for Python holds those of all such folders.
- **What failed:** At first only a folder with something that the experiment asks for gave its names. That stopped a Python script which a shell script starts from a folder that nothing names. Resetting the count at `lstat` was not tried: it would have been the third guess.
- **Test:** `test_a_listing_beside_a_script_has_the_names_that_are_not_shown` and the next in `tests/e2e/inputs/test_hidden_inputs.py`. They replace two that demanded a stop at the listing.
- **Cost:** The names reach the workers, the stored listing and the identity, so a new file beside a Python script refuses a sweep that goes on, unless `hide` covers the folder. The names of a private folder close the results. A pack has empty stand-ins for them, at first [not in the folders of Python's modules](pack-drops-the-names-beside-a-python-script.md).
- **Caused:** A stored listing kept a neighbour that `hide` newly covered, since a withheld file used to be in none. The test is `test_a_stored_listing_loses_a_neighbour_that_is_hidden_now`.
