# The test of a fault during a move failed on a busy machine

- **Found by:** the fault tests under about fourfold overload, run by a model
- **How it showed:** `test_a_fault_strikes_while_work_moves_off_a_slow_machine` waited for a move that never came. With three busy loops on each of two cores, there was none in 145 s in two of two runs.
- **Cause:** The test's premise, not the product. Worker 0 is to be far slower than its six threads claim. On a busy machine the others lose their cores too: it computed for 53 s with six shares, and they for 15 s with one each.
  Its compute was then only a third of the wall time, and the rebalancer found no move that would pay. Its estimate of the gain was not recorded.
- **Fix:** The test also lowers that worker's priority, which slows it against the others at any load, and uses epochs of 1 s. The `worker` form keeps them to the end, and the `head` form until it resumes. What it asserts is unchanged.
- **Test:** The same one, which passed under that load in both its forms.
- **Cost:** None to the product.

Either change alone gave no move in 50 s. With the lower priority, epochs of 100 ms were so uneven that the rebalancer kept starting its trial afresh, which was the first guess for the original failure too, and wrong.

`Stage.outage` gives the clocks 0.7 s of wall time to stop. Under the same load they had stopped within 0.05 s in nine of nine outages, so it is unchanged.

It failed again when the whole suite was started under `nice`. The test set the worker's niceness to 10, which all the others then had too. The worker kept half a core, and the rebalancer
saw a gain of a fifth with under 10 s left, which does not repay a move of 1.2 s twice. The niceness is now relative, and the same as before in a suite that starts at 0.
