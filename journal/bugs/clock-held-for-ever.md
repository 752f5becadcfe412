# Two threads held the clock for each other

**Seen.** Two threads that compute between their calls met the watchdog, where release 0.2.0 finished in 0.3 s. It took one computation of 4 million instructions to start it.

**Cause.** A thread was taken for computing if the clock had not moved in its turn. But while one thread held the clock, the other's calls could not move it. So that one
became a computation too, and held the clock for the first. Threads whose calls are more than a turn apart did the same with every right.

**Fix.** A turn with a call in it is no computation, and the call that ends a computation is paid at once.

**Found beside it.** A thread that slept while it owed for deferred calls paid after waking, so it woke 10 µs late after 1,000 calls. Idle time now counts as paid.

And the worker's watchdog ended any code at twenty times the setting in real time, so slow instructions could fail on one machine and pass on another. It now counts
only faults while slices end. The price is that an endless loop of cache misses takes its whole count, which can be hours at the default.

Last, the counted watchdog added up all of a host's threads. Jobs of a pool used to run one after another, with a call between; now they take turns at one instant, so eight short jobs
met it together. It counts each thread by itself, and so N threads that all loop for ever take N times as long to be reported.
