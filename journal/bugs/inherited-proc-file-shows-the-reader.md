# An open file of `/proc/self` showed whoever read it

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** A child that read its parent's descriptor got its own `stat`, and nothing from that of `thread-self`.
- **Cause:** `self` was a folder, whose process was found anew at each read. A process's own number led there too.
- **Fix:** It is a link to the numbered folder, as in Linux. Each process now makes nodes of its own, so they are freed when it is reaped.
- **Test:** `test_an_open_file_of_proc_stays_with_its_process` in `tests/e2e/programs/test_lookouts.py`.
- **Cost:** None.
