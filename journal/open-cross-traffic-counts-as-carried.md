# Another program's UDP or TCP counts as carried load beside an unfinished flow

- **Found by:** looking for the mistake of [pings](bug-pings-count-as-carried.md) elsewhere
- **How it shows:** A host with no flows sends UDP to one whose only flow never arrives, and the carried load is above 0.
- **Cause:** The load takes a host's goodput from all senders. What is not the flows' is taken out by its share over the run, which shows only where flows finish.
- **Test:** `tests/faults/known_bugs/cross-traffic-counts-as-carried.sh`

No fix was tried. The meter would need each host's senders, which a worker knows only from its share of the list. Bytes of other senders cannot
simply be left out, since a transport may relay a flow through a third host. They could count as doubt, which makes the figure null.
