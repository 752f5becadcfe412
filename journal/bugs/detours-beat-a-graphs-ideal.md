# A switch that takes longer paths beats a graph's ideal (open)

- **Found by:** reading the fix of [UGAL's slowdowns](ugal-beats-the-ideal.md) for what it left. be98bc9b has it too.
- **How it shows:** in a triangle with one link of 10 Gb/s and two of 100, `ugal.c` gives a lone flow a slowdown of 0.12. A dragonfly that is written as a graph, with other names than `sw0.0` and so on, is open to the same.
- **Cause:** outside a dragonfly, the ideal goes by the paths of fewest hops, and a switch with `any_port` need not.
- **Tried:** 36ae3605 counted longer paths in every graph with a dragonfly's links, as this triangle has. A lone flow that filled its link under ECMP [then had 9.89](triangle-passes-for-a-dragonfly.md).
- **Not taken:** to count them only if a switch has `any_port`. Rivals on one network would have different ideals, so slowdowns would no longer rank them as their times do.
- **Test:** `tests/faults/known_bugs/numbers/detours-beat-a-graphs-ideal`, which is expected to fail.
