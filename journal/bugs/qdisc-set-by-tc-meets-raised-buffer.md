# A qdisc that `tc` sets drops most of a blocking UDP writer's datagrams (open)

- **Found by:** the review of [an earlier fix](linux-drops-in-own-queues.md).
- **How it shows:** Behind `tc`'s `fq`, about 4,400 of 5,000 datagrams are unsent. With Linux's own send buffer none is.
- **Cause:** The buffer is raised at boot, before anything knows of the qdisc.
- **Weighed, and not built:** Scaling each limit that `tc` does not name. That mends a sender, but makes a shaper's `codel` ten times as deep as the one that its user asked Linux for.
- **Test:** `tests/faults/known_bugs/devices/qdisc-set-by-tc-meets-raised-buffer`.
