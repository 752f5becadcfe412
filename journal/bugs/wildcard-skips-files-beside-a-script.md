# A wildcard skipped the files beside a script

- **Found by:** a model's reading of the project's own records.
- **How it showed:** `../tools/sum.sh` added up `../tools/*.part` to 0, in a complete run with a warning.
- **Cause:** A listing stopped the run only if it held no file at all, since Python lists its script's folder unasked. Subfolders and programs that it lacked did not even draw the warning.
- **Fix:** A listing that lacks anything of the user's stops the run. The one exception is Python's own: the listing that `importlib` makes of an entry of its module path, known by [the questions before it](pythonpath-above-stops-a-sound-run.md).
  Listing the true names was weighed. It needs no exception, but would put every neighbour's name into the identity, the pins and the workers' reach, and a pack could not give them.
- **Test:** `test_a_wildcard_beside_a_script_finds_all_or_stops_the_run` in `tests/e2e/inputs/test_hidden_inputs.py`.
- **Cost:** A library that lists Python's module path again, as `importlib.metadata` does, stops the run until the folder is shown. An optional `import` of a module that is not shown still only draws the warning.
