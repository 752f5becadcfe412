# Clocks that differ

All hosts had one clock. A protocol that compares one-way delays, or estimates an offset, was never put to the test. Clocks live inside a host, so no lookahead, horizon or causal promise changes.

One function maps virtual time to what a host's clocks have counted, in exact integers, and its inverse turns timeouts into deadlines. The offset moves the monotonic clock too. Real monotonic clocks have
unrelated origins, and a program that compares them across hosts should not be let off.

- **Running the whole host in its own time,** with packets converted at the port, would have covered the model's TCP too. It was not built: the NIC would then send faster than its link, and every check of the worker's would need the map.
- **Skipped loops.** A proof needs a reading that rises by the same amount in each round. A drifting clock does that between two *slips* of one unit, so a proof ends at the next slip. Going past slips would need slopes with an error term, which was not tried.
- **Flows are refused** on such a host. f92a4793 converted `start_ns`, `done_ns` and `delay_ns`. Since then hosts resolve their own waits, and players report goodput in bins that must fall on the table's. Both are checked to the nanosecond,
  and a drifting clock cannot keep either without a rule for rounding in every player.

f92a4793 also has drawn costs and delays, pauses and crashes, which are not in the tree.
