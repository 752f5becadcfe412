# Hosts that differ: clocks and drawn delays

All hosts had one clock. A protocol that compares one-way delays, or estimates an offset, was never put to the test. Clocks live inside a host, so no lookahead, horizon or causal promise changes.

One function maps virtual time to what a host's clocks have counted, in exact integers, and its inverse turns timeouts into deadlines. The offset moves the monotonic clock too. Real monotonic clocks have
unrelated origins, and a program that compares them across hosts should not be let off.

- **Running the whole host in its own time,** with packets converted at the port, would have covered the model's TCP too. It was not built: the NIC would then send faster than its link, and every check of the worker's would need the map.
- **Skipped loops.** A proof needs a reading that rises by the same amount in each round. A drifting clock does that between two *slips* of one unit, so a proof ends at the next slip. Going past slips would need slopes with an error term, which was not tried.
- **Flows are refused** on such a host. f92a4793 converted `start_ns`, `done_ns` and `delay_ns`. Since then hosts resolve their own waits, and players report goodput in bins that must fall on the table's. Both are checked to the nanosecond,
  and a drifting clock cannot keep either without a rule for rounding in every player.

## Drawn delays and costs

A distribution is its least value, which takes the place of the fixed one everywhere, and a table of percentiles above that. Tables need no floating point, which the runtime lacks, and are what people measure.

The NIC's queue and the automatic buffers allow for the greatest delay. They first allowed for the 99th percentile, lest one rare stall put a whole window in the queue. That was wrong: a link carries hundreds of
packets during a stall, and none overtakes, so all wait nearly as long as the slowest. With `tx_delay: {min: 1us, p50: 2us, p99: 10us, max: 50us}` the model's TCP got 70 Gb/s and DPDK 51, although a fixed 200 µs left TCP its 98.

Linux's stack did not allow even for a fixed delay: 40 µs left it 40 Gb/s, and 200 µs 10. Raising `nic_queue` alone changed nothing. A byte queue limit grows only when all that it let through has left between two
interrupts, which a long delay prevents. So the limit now has a floor.

f92a4793 also draws `call_cost`, which is not in the tree. [Pauses and crashes](pauses-and-crashes.md) have their own page.
