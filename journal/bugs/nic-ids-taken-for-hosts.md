# NICs' ids were taken for hosts' numbers

With several NICs, `verify` refused two kinds of sound runs:

- `goodput.csv` of an RDMA run had hosts such as 262,145, and a row for each NIC. The sockets' path turned a NIC into its host, and the RDMA NIC's did not.
- `drops.csv.zst` listed the drops of one instant by NIC, which puts all `eth0` before any `eth1`, and not by host. An incast beside a permutation had that in its seventh row.

A `NicId` converted to a number unasked, and with one NIC that number is the host's. It no longer converts, prints or indexes.
Of the 30 lines that then failed to compile, two more were wrong, both in messages. It still compares, so the second fault would still compile.
