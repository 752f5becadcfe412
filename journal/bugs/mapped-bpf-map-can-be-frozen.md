# A map with a writable mapping could be frozen

- **Found by:** a model's reading of the project's own records
- **How it showed:** `BPF_MAP_FREEZE` succeeded where Linux gives `EBUSY`.
- **Cause:** The kernel does not learn how long a mapping lasts.
- **Fix:** The runtime looks through the mappings of all the host's processes, by the map's id.
- **Test:** `tests/bpf/test_bpf_tools.py`, `test_a_map_cannot_be_frozen_while...`. `test_descriptors_and_mappings_are_a_processs_own` froze a mapped array and expected success, so it now unmaps that first.
- **Cost:** None.
