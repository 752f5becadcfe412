# `../venv/bin/python` ran without its virtual environment

- **Found by:** an operator's test
- **How it showed:** Python used the system's packages, and the run completed. `cd ../traces` and `os.path.abspath` failed alike.
- **Cause:** The working folder is `/experiment`, and programs take `..` out of a path's text, which gives `/venv`.
- **Fix:** A path that the machine lacks is a link to the place above the experiment's folder that it can have meant (`Pinner::places_meant_by`), and listings hold the shown ones. The identity counts such a link as a way up, so it does not depend on the project's place.
- **Test:** `tests/e2e/test_paths_above.py`
- **Cost:** One more `lstat` for a miss in `/`. A program that probes `/NAME` now finds `../NAME`.
- **What is left:** A neighbour named as a folder that each host has for itself (`etc`, `tmp`, `var`, `run`), `opt` or `usr`, and a file that `/` really has, are still not reached by such a path. Only another working folder would mend that, and `/experiment` is what the manual has promised programs since the first release.
