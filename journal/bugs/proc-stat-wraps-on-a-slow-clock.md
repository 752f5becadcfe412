# `/proc/stat` showed 2^64 ticks on a host whose clock was slow

- **Found by:** a model's probe of every clock under drift.
- **How it showed:** An idle host was busy for its drift, and CPU-time clocks ran at another rate than the others.
- **Cause:** Idle and CPU times were in true time, and the uptime in the host's.
- **Fix:** Whatever a guest reads of them follows its host's oscillator.
- **Test:** `test_cpu_times_follow_the_hosts_clock` in `tests/e2e/programs/test_own_clocks.py`.
- **Cost:** None.
