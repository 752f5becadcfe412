# A recovery waited minutes for a spare with a slow link

- **Found by:** a review by a model, and then a run
- **How it showed:** With a link of 1 Mb/s, `status` said `recovering` for over a minute, where the other worker alone needed under a second.
- **Cause:** Slowness was judged only from finished epochs. Nor could the coordinator tell who held up a start, since all members get ready together.
- **Fix:** Each worker says when it has fetched its elements. If only newcomers are left after a timeout, and after four times what the others and the last restore took, they are left out for a while, provided that the others hold the checkpoint and can bear the run. Moves do the same. The case now takes 10.7 s.
- **Test:** `tests/faults/test_sitting_out.py`, `test_a_recovery_does_not_wait_for_a_spare_with_a_slow_link`, and the simulation's slow workers
- **Cost:** A newcomer that merely has much to fetch is left out for ten timeouts, and then gets four times the patience. A worker that has already worked is still waited for.
