# An open file in `/proc/PID` read as empty once the process was reaped

- **Found by:** a lead of a model's comparison with Linux
- **How it showed:** `stat`, `status`, `comm` and `cmdline` gave 0 bytes where Linux gives `ESRCH`.
- **Cause:** A file about nobody printed nothing.
- **Fix:** It gives `ESRCH`. A zombie's still read as empty, and the fixed `statm` and `cgroup` as before.
- **Test:** `tests/e2e/programs/test_rare_behaviour.py`, `test_corners_agree_with_linux[reaped_process]`
- **Cost:** None.
