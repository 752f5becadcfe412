# At a start, a worker could wait for a peer that no longer read

- **Found by:** the partitions' simulation, at seed 99 of `FormKeeper`
- **How it showed:** As a deadlock in the last round of `Exchange::tune`. A real run would have recovered after the failure timeout.
- **Cause:** A round outside a window waits until its frames have left. A peer that needs none of them reports, and read nothing until its next order, which waits for all reports. Every last round had that wait: of a start, of a checkpoint, of a refused shift, and of a shift that a peer leaves by.
- **Fix:** A partition that has nothing to do goes on reading, after a start and while it sits out too. Its next order rings the door's bell. A peer's loss in that time is left for the next order to report, since the run may be over.
- **Test:** `tests/sync/partition_run_test.cpp`, `one_that_has_reported_still_takes_what_a_peer_is_waiting_to_send`. The simulation now also gives some partitions their order after their peers' first frames.
- **Cost:** An order wakes the partition through `epoll`. Not measured.

Leaving the wait out of each last round, as [for windows](sender-waits-for-a-resting-peer.md), would not have done: frames for a peer that has left the team would hold up every later window.
A planted sleep at rest showed in none of 300 schedules without traffic, and of 20 floods, so the test fills the connection on purpose.
