# `pack` refused sweeps that 0.3.0 packed

- **Found by:** an independent test of the fixes.
- **How it showed:** exit 2 for an installed program outside the standard PATH, a script's own path in a comment, and `v/bin/python3` under its activated environment.
- **Cause:** every added folder was taken for an environment, every text for code, and the PATH named the real place of `v/bin`.
- **Fix:** such a program is the reader's to install; comment lines are passed over; and beside a program with a relative path, the PATH has the deep name.
- **Test:** `test_packed_files.py`, from `test_one_in_a_comment_is_not` on; `test_one_whose_python_is_given_by_its_path_is_packed_with_the_project`.
- **Cost:** a bare name in a virtual environment or in the experiment's folder is still refused, and so is a path in a comment of another form.
