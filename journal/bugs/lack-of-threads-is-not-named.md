# A process that could not start its own threads did not name the limit

- **Found by:** a test that lowers `ulimit -u` step by step
- **How it showed:** Only "Resource temporarily unavailable", sometimes with status 1.
- **Cause:** `std::thread` and asio throw a bare `EAGAIN`, which was printed as it is.
- **Fix:** The one function that describes errors names the limits, and a command that ends so exits with 2. The manual counts a worker's own threads.
- **Test:** `tests/e2e/cluster/test_tight_machines.py`, `test_a_lack_of_threads_is_named`. With one worker, every limit from 1 to 26 gave status 2, and 27 was enough.
- **Cost:** None. A stack that cannot be mapped gives the same error, so `ulimit -v` is named too.
