# A worker could wait for a peer that had come to rest

- **Found by:** the partitions' simulation, at about one seed in 400. We have not seen it in real programs, but nothing in them prevented it.
- **How it showed:** As a deadlock. A real run would take it for a dead connection after the failure timeout, and recover.
- **Cause:** A partition waited until its prompt frames had left, before it reported its epoch. Some of those are only copies: of datagrams that were not acknowledged, or of frames that went by way of a third machine. A peer that needs none of them
  rests, and reads nothing until the next order, which waits for the report. If bodies fill the connection, the copies never leave. Before [running on](../running-on.md), further rounds always followed the last window.
- **Fix:** A window's round ends with its total. Its frames are waited for when the next window opens, which all peers open too. After the last, the worker reports first, and then sends until it is done or has its next order. Meanwhile it counts as resting.
- **Test:** `tests/sync/partition_run_test.cpp` and `long_strides_test.cpp`. In a third of their networks a connection now takes only one unread segment.
- **Cost:** If a connection is full at an epoch's end, the peer may get its last message only after the sender has closed the epoch.

Rounds outside windows had [the same wait](timing-waits-for-a-resting-peer.md).
