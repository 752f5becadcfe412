# A critical path mistook acknowledgements for queueing

An all-to-all with `window: 1` on an empty network showed 49% of its time as queueing. With `completion: sender`, a training step had a `transfer_ns` of -1,668,
and the repeats of a small permutation took 12.6 µs in `collectives.csv`, against 24.7 µs for the first.

The path took each flow to begin when the awaited one was reported. That holds only if its own sender made the report. Otherwise the two are an acknowledgement's trip apart, one way or the other.
A late report could even follow the next flow's end, and the negative time went into the transfer. `verify` used the same rule, and the tests checked only the parts' sum.

Now the trip on an empty network is added or taken off, and the ideal is held against the real time once, for the whole chain.
A collective's start is still off by whatever that one acknowledgement queued, since nothing records it.
