# `pfifo_fast` panicked at boot under long delays

- **Found by:** a model's fuzzer of settings
- **How it showed:** A `default_qdisc_scale` of 1,174 aborted the run with `BUG!`.
- **Cause:** Its rings passed the 4 MiB that one allocation can have.
- **Fix:** A ring has at most that, which is half a million packets and more than the largest send buffer holds.
- **Test:** `tests/e2e/linux/test_linux_qdisc_limits.py`, `test_pfifo_fast_takes_the_largest_buffers`
- **Cost:** Such rings take 96 MiB of the kernel's memory for each NIC.
