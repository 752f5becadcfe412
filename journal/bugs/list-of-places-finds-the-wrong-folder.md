# A written `/traces` led to `../traces`

- **Found by:** an independent test of the fixes.
- **How it showed:** `for d in $(dirname $0)/traces /traces small` read the neighbour, in a complete run.
- **Cause:** A miss in `/experiment` and then in the root was taken for a search upwards, whatever was written.
- **Fix:** That guess is removed, so the run stops and names both. It was made for Node, whose modules write `/node_modules/`. Node's two names are exempt instead.
- **Test:** `tests/e2e/inputs/test_paths_of_two_meanings.py`, `test_a_shortened_one_that_may_mean_a_neighbour_stops_the_run`. The test of searches wrote `/traces/` and sought `traces`, which a list of places does too. It now seeks `node_modules`.
- **Cost:** Any other search from `/experiment` stops if `/NAME` is written and the path exists in `../NAME`. On a host that has used `/experiment`, a `/node_modules` that is meant as it is leads to a shown `../node_modules`, as in 0.3.0.
