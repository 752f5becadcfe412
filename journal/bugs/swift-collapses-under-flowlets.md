# swift-collapses-under-flowlets

- **Found by:** an independent test of the fixes.
- **How it showed:** a lone flow on the slower of two paths took 14,597 µs for 1,659. A regression of 4ef36357.
- **Cause:** it was given the quickest path's round trip, which measuring cannot raise.
- **Fix:** a connection with one port starts from its slowest possible path.
- **Test:** `test_a_flowlet_on_the_slower_path_is_not_taken_to_be_queued`.
- **Cost:** by reading, a flow that moves from the quicker path to the slower still takes the cable for a queue.
