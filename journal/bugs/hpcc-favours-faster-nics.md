# Both HPCCs favoured faster NICs

- **Found by:** a test of the baselines against arithmetic and the manual
- **How it showed:** Senders of 400 and 100 Gb/s shared a link as 72 and 19 Gb/s.
- **Cause:** The additive step followed each host's own link. The published simulator has one for all.
- **Fix:** It follows the slowest NIC of the network. The NIC's law gives 53 and 38 Gb/s. In five settings the guest's ratio was 1.0 to 2.0, and before 2.5 to 4.0:
  either can settle at 2 to 1, perhaps by the phase of its readings. DCQCN's increases still follow each NIC's link, as its page says.
- **Test:** `tests/e2e/baselines/test_laws.py`, `test_the_hpcc_guest_gives_a_faster_nic_the_same_step` and its like for the NIC
- **Cost:** Fast flows converge more slowly if their network also has a slow NIC.
- **What remains is shown by:** `tests/faults/known_bugs/baselines/hpcc-favours-faster-nics`
