# `--workers auto` read past its list of machines

- **Found by:** reading the code
- **How it showed:** Only in a unit test: with 12 machines left, the sizer asked for the stride on 16.
- **Cause:** A forecast scales the nearest size that was tried, which may be more than are left.
- **Fix:** It takes the stride on those that are.
- **Test:** `Sizer.it_asks_for_no_stride_on_machines_that_are_gone`
- **Cost:** None.
