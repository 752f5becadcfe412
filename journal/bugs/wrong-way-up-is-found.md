# A path with too many `..` finds a shown folder

- **Found by:** an operator's test
- **How it shows:** with `show: [../traces]` and no `../../traces`, `cd ../../traces` and `cd /traces` succeed. Natively they fail. If `../../traces` exists, the run stops by name.
- **Cause:** all three reach Slowlight as `/traces`.
- **What was tried:** [the rule](venv-above-experiment-ignored.md) serves only what the experiment offers, and only where one place has the name.
  [A deeper name for the working folder](neighbour-with-system-name.md) mended the case that was first reported, with `show: [../../traces]`.
- **Why it stayed open:** while `pwd` is `/experiment`, the right path and the wrong one are the same call, so neither can be refused alone. The deeper name
  would tell them apart, but would take `/experiment` from the manual's plainest example. `/traces` itself is what becomes of `$HOME/../traces` under either name.
- **Fix, later:** [one rule for paths above the experiment](../paths-above-the-experiment.md).
- **Test:** `test_a_path_means_what_it_does_natively` in `tests/e2e/inputs/test_paths_above.py`.
- **Fix, last:** `cd /traces` still found `../traces`, since a shell makes the same call for `cd /experiment/../traces`. No answer is right for both, so both stop the run by name. The test is in `tests/e2e/inputs/test_paths_of_two_meanings.py`.
- **Cost:** a script that goes up from `/experiment` must go up from `$HOME`. Stored runs keep their answers.
