# A qdisc that `tc` sets drops most of a blocking UDP writer's datagrams (open)

- **Found by:** the review of [an earlier fix](linux-drops-in-own-queues.md).
- **How it shows:** Behind `tc`'s `fq`, about 4,400 of 5,000 datagrams are unsent. With Linux's own send buffer none is.
- **Cause:** The buffer is raised at boot, before anything knows of the qdisc.
- **Weighed, and not built:** Scaling each limit that `tc` does not name. That mends a sender, but makes a shaper's `codel` ten times as deep as the one that its user asked Linux for.
- **Tried, and failed:** Going back to Linux's `wmem_default` once `tc` has set a qdisc, which would need no change to the kernel. The guest's shell stood in for the runtime. The script's writer then loses nothing.
  But a socket that was opened before `tc` ran still loses 4,399 of 5,000. And behind `tc`'s `fq_codel` at 400 Gb/s, where nothing was dropped, 50,000 datagrams take 4.3 ms to write in place of 1.4. That trades counted drops for a wrong rate without a warning.
- **Test:** `tests/faults/known_bugs/devices/qdisc-set-by-tc-meets-raised-buffer`.
