# Large packets at several NICs ended the worker

**Seen.** A host with 16 NICs got a packet of 65,535 bytes at each in one picosecond. The worker failed a check, again after each recovery, and the run aborted.

**Cause.** An activation staged at most 320 kB, and a horizon cannot part the arrivals of one instant. With one NIC an instant had one packet. Six of the largest are too many,
and so are sixteen of 21 kB.

**Fix.** An activation always takes its first instant whole. Where the NICs and the MTU make that large, a wave takes fewer hosts, so the staging area keeps its size.
