# Behind a slow core, a flow in full packets beat its ideal

- **Found by:** a model's lone flows on random graphs, held against their ideals.
- **How it showed:** The least slowdown was 0.94.
- **Cause:** A short last packet was charged the slowest link's time, though it catches up with the full ones on quicker links after that.
- **Fix:** On a single path the ideal is now exact: the greatest, over the links, of the time at which the full packets have crossed that link, and the short one the rest. Where there are several paths, a short packet can still overtake.
- **Test:** `test_on_one_path_a_short_last_packet_meets_its_ideal`, from both sides.
- **Cost:** Such ideals are lower, by less than one short packet's time.
