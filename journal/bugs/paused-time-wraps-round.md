# A switch's `paused_ns` wrapped round

- **Found by:** reading the code for narrow sums
- **How it showed:** Ten ports that a deadlock held for 30 days gave 7,473,256 s for 25,920,000, and `verify` passed.
- **Cause:** `NodeCounts` added picoseconds modulo 2^64, which is 213 days of one port.
- **Fix:** It has 128 bits, under a new kind of record. The summary's totals and the report's sums by tier had the same flaw a thousand times later, in nanoseconds over all nodes, and `call_ns` with them. They are added in 128 bits, and one that no whole number of JSON's holds is given as a real number. `CallTimes` is of one host, and `verify` holds it to the run's length.
- **Test:** `tests/e2e/switches/test_deadlocks.py`, `test_the_paused_time_of_many_ports_in_a_month_long_deadlock_is_exact`
- **Cost:** 16 bytes more in each switch element and host link. Earlier releases' records lack the upper word, so a node that has any keeps the sum that it had. With over 3,558 ports of one switch held for all 30 days the cell is exact, but too long for `verify` and `report` to read.
