# Go-back-N timed out in step, and under pauses

**Without PFC,** a 31-to-1 incast of 2 MB under DCQCN left five flows unfinished, and its median took 29 times as long as all bytes need. Every timer was exact, so senders that had lost their
packets together repeated them together, at the link's rate, until their retries ran out. InfiniBand lets a NIC take one to four timeouts (volume 1, 9.7.6.1.3, by two pages of published notes on it; we did not open the specification). After a connection's first timeout, each wait
is now drawn from one to two. All flows then finish on three seeds, the median at 3.6 to 3.7, with 33,000 drops in place of 228,000. The first stays exact, so that a lone loss costs what arithmetic says.
We have not measured a real NIC's spread. NVIDIA's manual of adaptive retransmission says that its NICs draw the first timeout, to keep queue pairs apart.

If marks begin at 400 kB of a 500 kB queue, two flows of 10 MB still fail on two seeds of three, where 16 did. Seven retries are all that verbs allow. The summary advised only to raise `stop`, and now names the cause.

**With PFC,** a NIC's timer runs on through pauses, and ours still does. But the player's timeout of 4 ms was our choice, and a 1,023-to-1 incast at 25 Gb/s repeated 827,000 packets, lost none, and took 3.8 times too long.
Where switches neither drop nor reorder, [whatever the faults](../idle-faults.md), its default is now 16 times longer, which is perftest's 67 ms. A long timeout everywhere would make each lost last packet cost that much.
