# A path with a wrong count of `..` finds a shown folder

- **Found by:** an operator's test
- **How it shows:** with `show: [../../traces]` and no `../traces`, `cd ../traces` and `cd /traces` succeed. Natively they fail.
- **Cause:** all three reach Slowlight as `/traces`.
- **What was tried:** [the rule](bug-venv-above-experiment-ignored.md) now serves only what the experiment offers, and only where one place has the name.
- **Why it is open:** to serve none would run `../venv/bin/python` on the system's packages, which is worse. Only another working folder would tell the paths apart.
