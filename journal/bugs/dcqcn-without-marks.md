# DCQCN had no marks on default switches

`host.rdma: {}` gives DCQCN, but no switch marked by default. So the plainest RDMA experiment was bare go-back-N: an incast of 15 × 20 MB dropped 88% of its packets, and left a flow unfinished.

Refusing it, as `hpcc` refuses switches without telemetry, would also refuse a pair of hosts that run perftest. A warning was tried, and left the number wrong.
So beside DCQCN a port now marks unless its `ecn` is given or `off`. Such an incast drops 6%, and all flows finish. PFC stays off, since it needs a shared buffer, whose size only the user knows.

The price is that two variants which differ in their transport alone may differ in marking too. One `switch.ecn` holds for both.

The thresholds were at first fitted to the whole shared buffer. PFC's headroom can take nearly all of that, as at 400 Gb/s with 28 MB, and two senders were then paused before any mark. They now go by what is left.
