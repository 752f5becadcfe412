# `mkdir /tmp/traces` hid a shown `../traces`

- **Found by:** an independent test of the fixes.
- **How it showed:** A listing by a path shortened from `/experiment` was empty, in a complete run. It came with b58adc3a.
- **Cause:** Any miss of a name in a folder of the root made every later `/NAME` the end of a search upwards.
- **Fix:** A search has three steps: `/A/B/NAME`, then the same path in `/A` and in the root. Each miss in `/A` explains one lookup in the root. A path that the host has made, or has in writing, is no step. With only the last two steps and no other sign, the run stops and names both.
- **Test:** `tests/e2e/inputs/test_paths_of_two_meanings.py`, `test_a_namesake_elsewhere_does_not_hide_the_neighbour`
- **Cost:** 2.3 KB of memory for each host. A computed miss of `/opt/traces` before a computed `/traces` stops the run, since a search from `/opt` makes the same calls.
