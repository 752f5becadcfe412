# A program's `dmesg` and the kernel's log overwrote each other

- **Found by:** an independent test of the fixes.
- **How it showed:** writing to a `dmesg` that the experiment's folder held erased the log.
- **Cause:** the name was refused only to a new file, and `nic-series.csv` not at all.
- **Fix:** `is_reserved` also guards opening for writing, resizing and renaming, and such a folder is read-only.
- **Test:** `test_nor_change_the_experiments_own_file_of_that_name`, `test_the_name_of_an_rdma_transports_log_is_reserved`.
- **Cost:** those calls give `EACCES`.
