# `plan` predicted twelve hours for a `ping` of one second

- **Found by:** a model's test of the operator's tools.
- **How it showed:** 45,127 s for 100 virtual seconds of `ping`, which ran in 1.3 s.
- **Cause:** without `traffic` the sample was always 600 µs, and so held little but the program's start. That was multiplied up to `stop`.
- **Fix:** a first run goes on past those 600 µs for 50,000 packets or two seconds, and the samples are as long. If the programs end by then, that is the run's length. It now predicts 1.0 s.
- **Not taken:** samples of growing length. The one in which a program wakes to a full load could take hours, so the first run is ended by what it has cost.
- **Test:** `tests/e2e/cluster/test_plan_samples.py`, `test_the_start_of_programs_without_traffic_is_not_taken_for_their_whole_run`.
- **Cost:** such a plan takes some seconds more: 5.7 s for two sizes here, where one took 0.6 s. A load that begins later than the sample is still not seen.
