# An ideal took one path's latency and another's rate

- **Found by:** independent tests of the release, by a model.
- **How it showed:** It was about half of what any sender could reach with a near, thin path and a far, fat one.
- **Cause:** The paths' joint rate counted from the quickest path's latency on.
- **Fix:** Where the paths of least latency cannot carry that rate, a flow of least cost gives what each further latency adds. The bytes that can have come by a time follow from those steps, as in Ford and Fulkerson's flows over time. It is one more bound, so no ideal moves where all paths are alike.
- **Test:** `test_the_ideal_is_near_the_best_use_of_unequal_paths` holds drawn networks to the best dealing of packets, from both sides.
- **Cost:** A search of all paths of fewest hops, for each pair of racks whose paths differ so.
