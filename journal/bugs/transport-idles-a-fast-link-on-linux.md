# On Linux at 800 Gb/s, `transport` left its link idle for half of an incast

- **Found by:** `bench/baseline_grid.py`.
- **How it showed:** 16 flows took 1,802 µs, where their bytes need 1,000.
- **Cause:** Each priority's byte queue limit started at nothing, and grew once an interrupt. `transport` serves flows in turn and moves each through the priorities, so those ramps added up. A real machine has them long behind it.
- **Fix:** At boot each limit is set to what the link sends in twice `interrupt_delay`, which is where we saw a busy queue settle. Linux adapts it from there. The incast takes 1,011 µs.
- **A wrong guess:** CUBIC now leaves slow start a round earlier at 800 Gb/s, and we blamed the chosen limit. But the old build does just the same on a host that has sent a flow before: every interval's utilization agrees with the new build's first flow. The test of TCP's default buffers had looked during that climb, at 600 µs, and now looks at 1,000.
- **Test:** `test_linuxs_byte_queue_limits_hold_up_no_first_flow` in `tests/e2e/baselines/test_players.py`.
- **Cost:** On Linux's stack, a host's first bursts at each priority leave sooner, so most results there move a little.
