# A switch's promise was too long for packets of mixed sizes

- **Found by:** checking [the proof](../promises-of-switches.md) against the code
- **How it shows:** a paused core that is flooded with one short packet and then full ones refuses a packet a few nanoseconds before the promised time, in 20 of 1,000 seeds.
  Split switches would have admitted it, and no guard would have noticed. No whole run was seen to differ.
- **Cause:** `Promiser::carry` filled a link with full packets, and counted nothing for a rest below the shortest frame. If an earlier packet is shorter, the rest holds one more, and the link carries up to 45 bytes more.
- **Fix:** the rest counts, less its framing.
- **Test:** `Promiser.no_flood_is_refused_before_the_promised_time_and_many_are_in_that_picosecond`. Its flood had made the same assumption as the bound.
