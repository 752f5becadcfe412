# An atomic instruction that changed nothing cost 200 instructions

- **Found by:** a model's reading of the code.
- **How it showed:** Four threads that shared nothing took 5,725 µs on four counted cores, and 1,314 on one. They now take 335.
- **Cause:** Such an instruction was taken for a failed try at a lock. That was a guess, made to spare a bare spin its many switches, before foreseen spins were skipped.
- **Fix:** The charge is gone. So an atomic instruction is an access like any other, and is no longer a single step. That [let waiters starve](bare-spin-lock-starves-for-ever.md), which is mended too.
- **Test:** `test_an_atomic_instruction_costs_the_same_whether_it_changes_its_word_or_not` in `tests/e2e/execution/test_side_by_side.py`.
- **Cost:** A spin without `pause` that no look ahead foresees now makes all its tries, as a spin of plain loads always did. A model's test found processes at such a lock 18 times slower to emulate, and threads that count their tries three to four times. Foreseen spins cost nothing more: in three alternating runs on a crowded machine, four threads around a bare spin lock took 0.43 to 0.77 s, and 0.58 to 0.73 before. With counters of their own they took 0.24 to 0.31, and 0.83 to 1.32 before.
