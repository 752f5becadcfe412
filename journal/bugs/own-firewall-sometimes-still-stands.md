# A worker whose own firewall dropped its long packets could still hold a run for minutes

- **Found by:** the last check of the promises, which repeated [an earlier case](own-firewall-drops-long-packets-hangs.md) on many clusters, by a model. Its fault test later stood for 300 s.
- **How it showed:** With a timeout of 4 s and twelve clusters on four cores, 3 of 48 had no new commit after 20 s, and 6 more took 11 to 14 s.
- **Cause:** Bytes that the firewall drops are never in flight, so the link's watch knew of them only by the kernel's count of probes. `ss` showed that every packet from the peer
  sets that count to zero, and the peer repeats its last frames on each new leg, over up to 400 ms. Two looks then found the link idle, and its silence began again.
  The new legs also counted as events, so the coordinator saw no deadlock. The cache of idle streams played no part: such a stream is never idle.
- **Fix:** A link owes an answer while it has unacknowledged bytes, sent or not, and the peer's window is open. A peer that does not read closes its window, and owes nothing.
  The rule of two idle looks is gone.
- **Test:** `PeerPort.gives_up_a_link_whose_bytes_never_leave`, and `Stream.awaits_nothing_from_a_reader_that_has_no_room`. Under the same load, all of 72 clusters then recovered in 6.9 to 8.2 s.
- **Cost:** None.
