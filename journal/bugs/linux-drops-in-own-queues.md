# linux-drops-in-own-queues

- **Found by:** a run of a limit that the manual admitted.
- **How it showed:** at 800 Gb/s, `fq_codel` dropped 89,792 of one blocking socket's 100,000 small datagrams.
- **Cause:** `raised_limits` raised `wmem_default` 75 times, and left the qdisc's limits.
- **Fix:** `net.core.default_qdisc_scale` raises them by the same factor. The default qdiscs have no handle, so netlink cannot change them, and the kernel's port does it.
  The first test expected `fq` to hold small datagrams too. Linux's own buffer holds more of them than `fq`'s 100 for a flow, and that proportion is kept. `sfq` cannot be raised.
- **Test:** `tests/e2e/linux/test_linux_qdisc_limits.py`, which also shows the drops with a factor of 1.
- **Cost:** one more sysctl, and kernels are built again. `pfifo_fast`'s rings grow with the factor. A host with very many busy sockets queues what it used to drop.
