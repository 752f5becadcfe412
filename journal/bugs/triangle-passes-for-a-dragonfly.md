# Triangles, meshes and some rings got a dragonfly's ideal

- **Found by:** a tester of [the fix for UGAL's slowdowns](ugal-beats-the-ideal.md), 36ae3605, which caused it. No release had it.
- **How it showed:** under ECMP, a lone flow that filled its direct link had a slowdown of 9.89 in a triangle, 6.98 in a mesh of 8, and 2.01 in rings of 3, 4 and 6. Rings of 5, 7 and 8 had 1.009, as all had before.
- **Cause:** a dragonfly was told by its links alone, and these graphs have a dragonfly's links: groups of one or two switches, any two of which are linked.
- **Fix:** the switches must also have the names that `topology.dragonfly` gives them. A graph gets longer paths only if its author names it so.
- **Not taken:** a least size of groups. The ring of 6 is exactly the dragonfly of three groups of two, and a mesh is that of groups of one. UGAL runs on both, so no rule on links can serve both meanings. A flag in the topology would have changed the stored experiment, which already holds the names.
- **Test:** `IdealTime.a_graph_is_a_dragonfly_only_if_its_switches_are_named_as_one`
- **Cost:** on a dragonfly that is written as a graph with other names, UGAL [can beat the ideal](detours-beat-a-graphs-ideal.md), as in be98bc9b.
