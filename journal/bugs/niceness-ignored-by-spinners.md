# A spinning thread of niceness 19 got nearly half of a free core

- **Found by:** a model's reading of the project's own records.
- **How it showed:** It made 44% of the rounds, where Linux's weights give it 1.4%.
- **Cause:** Each `pause` that spins, and each `sched_yield`, ended a turn whatever the weights.
- **Fix:** Beside a nicer thread, a poller yielded only so often that their rounds followed their weights. That [slowed its equals](nice-bystander-slows-handovers.md), so now the nicer one sits out.
- **Test:** `test_threads_that_spin_on_one_free_core_share_it_by_their_niceness` in `tests/e2e/execution/test_side_by_side.py`.
- **Cost:** None.
