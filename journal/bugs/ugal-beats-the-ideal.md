# The bundled UGAL beat the ideal on an empty dragonfly

- **Found by:** a model's test of lone flows.
- **How it showed:** with long global links, a small flow had a slowdown of 0.62. Drawn dragonflies then showed a second way: where links are thinner than the NICs, a large flow had 0.17.
- **Cause:** the ideal went by the paths of fewest hops. One of those may cross two global links, where UGAL's direct way has a hop more and only one. And UGAL's detours add their rates.
- **Fix:** in a dragonfly ([at first, in any graph with such links](triangle-passes-for-a-dragonfly.md)), the ideal also has the quickest paths of any length, for a least and for a full packet, and the flow over time of all paths. That flow is now found by A*, so it explores little of the network.
- **Not taken:** to count all paths of every graph. No bundled routing takes them elsewhere, so each flow on a thin direct link beside a fat detour would be held to a time that none of them can give. An own switch with `any_port` can still beat the ideal of such a graph, which is [an open bug](detours-beat-a-graphs-ideal.md).
- **Tests:** `test_ugal_does_not_beat_the_ideal_by_its_longer_paths`, `IdealTime.a_dragonfly_s_longer_paths_count`
- **Cost:** such dragonflies' ideals fall, for every routing. With 2,064 switches, 100,000 flows took about 2 s more of CPU if links differ, and 6 s more if some are thin. Tables take 8 or 16 bytes for each pair of switches. Earlier releases' folders keep their ideals, and the delays that traces and htsim's files get for an acknowledgement are as they were.
