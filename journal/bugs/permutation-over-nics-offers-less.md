# A permutation over all NICs left links idle

- **Found by:** a tester's check of results against the manual
- **How it showed:** With `permutation: {nics: all}`, 7 of 16 flows stayed inside their host. Seeds 1 to 3 offered 0.94, 0.75 and 0.56, for 1.
- **Cause:** `draw_targets` shuffled until no *rank* was its own target, and a host has several.
- **Fix:** A rank whose target is on its own host swaps targets with a rank of another. Drawing anew would take e^k tries for k ranks on a host. `src/earlier` gives earlier models' folders their own draw.
- **Test:** `tests/e2e/traffic/test_stragglers.py`, `test_a_permutation_over_all_nics_crosses_the_network`
- **Cost:** Such permutations have other pairs for the same seed.
