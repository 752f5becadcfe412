# A stream of 20,000 receives was refused for its waits

- **Found by:** a tester's check of results against the manual
- **How it showed:** Exit 2: over 100 million waits.
- **Cause:** Each receive copied and searched all the flows before it.
- **Fix:** A step with one follower hands its moment on, and a long moment of one delay is searched only when it has grown by an eighth. Markers would have cost a round trip. Computations of a few nanoseconds between the receives still count their terms.
- **Test:** `tests/experiment/goal_test.cpp`, `a_long_stream_of_receives_ends_with_all_its_messages`
- **Cost:** None
- **What remained:** [Computations between the receives](receives-between-computations-refused.md)
