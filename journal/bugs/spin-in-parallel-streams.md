# Java's parallel streams may meet the watchdog

- **Found by:** a model's test of real runtimes.
- **How it shows:** on OpenJDK 17 with `-XX:ActiveProcessorCount=4`, a loop of short parallel streams stands at one instant until `host.watchdog` fails the run.
- **Cause:** a debugger shows compiled code that scans an array of queues round and round, and adds one to its index at each. That fits the way in which
  `ForkJoinPool` helps while it waits for a worker. It is [a spin that counts](spin-that-counts.md), and open for the same reason.
- **What was tried:** the search for spins now follows the loop's vector instructions, but no round equals another.
- **A wrong guess:** that every Java stream that meets the watchdog spins. 30 million elements took 21 s of CPU time, in a sequential stream too, and 2 s with
  `-Xbatch`: the compiler's threads get no turn while another computes, so the code stays interpreted. That run completes under a longer watchdog.
