# A neighbour with a system folder's name is not reached by a shortened path

- **Found by:** an operator's test
- **How it shows:** `cd ../lib` or `os.path.abspath("../lib")` leads to the system's `/lib`, though `../lib` is shown. For `lib`, `lib64`, `bin` and `sbin` a warning names what was missed. For `etc`, `tmp`, `var`, `run`, `opt` and `usr` none does.
- **Cause:** the working folder is `/experiment`, and the program itself takes the `..` out.
- **What was tried:** merging the neighbour into the system's folder, which [made `PATH` run the wrong program](bug-project-bin-shadows-path.md).
- **Why it is open:** such a miss looks just as a search by a shell or the loader does, so it cannot stop the run. Only another working folder would mend it, and the manual has promised programs `/experiment` since the first release.
