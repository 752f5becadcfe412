# A sweep does not go on in a moved project whose own folder is on the `PATH`

- **Found by:** a check of the manual's conflicts.
- **How it showed, and cause:** see `tests/faults/known_bugs/sweeps/moved-project-on-the-path/README.md`.
- **Tried:** 6ddeeeeb started such a program as `./bin/tool`, and gave its `PATH` the working folder's name. The sweep then went on, but [a script lost its folder](script-on-the-path-loses-its-folder.md) and [an environment compiled its modules again](environment-in-the-project-recompiles-its-modules.md). Those were worse than a refusal, so it was undone.
- **Fix:** None. It is open. One would first have to let Python trust the compiled modules that it knows by working names, whatever their times.
- **Test:** That case, which is expected to fail.
- **Cost:** None.
