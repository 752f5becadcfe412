# UGAL went on sending into a dead link

- **Found by:** a model's test with a modeled fault
- **How it showed:** 2 or 8 of 72 flows never finished.
- **Cause:** It found the way to each group once, without faults, and a dead link's queue looked short.
- **Fix:** A way is open only while its port begins a shortest path to the rack at which it lands. A packet that meets a closed one is tagged, and takes only shortest paths from there, so it cannot circle. Reports are routed to their racks.
- **Test:** `tests/e2e/switches/test_switch_examples.py`, `test_ugal_leaves_a_dead_link`
- **Cost:** One or two more calls to the switch for each packet.
