# Packets that were overtaken, or only waiting, passed for lost

**Repeats.** `transport` changes a flow's priority with its rank, and a later packet in a higher queue proved an earlier one lost: up to 2,067 packets for 1,845.
A window for reordering that grows would err once for each flow, and most flows are short. So a packet is now judged only by later ones of its own priority, and a
priority that the flow has left gets a probe. Letting a lower priority judge a higher one would save those probes, but is wrong under `weights`.
On one path the rule is exact. For spraying, the window is the present round trip, queues included, plus [somewhat more](transport-left-its-link-idle.md) than the worst lateness that the receiver has seen.
A path that is suddenly later than that, as under a long pause, still draws a repeat: no sender can tell it from a loss.

`minimal` went back after a fixed 200 µs. It now sends a probe behind its data, and goes back only if that finds a gap.

**Probes.** They came after two round trips of the empty network, anew after each packet. The first wait now follows the last measured round trip and the number of
the receiver's flows, which acknowledgements carry. In an incast of 1,000 × 100 kB under trimming, `ndp` sent 539,000 packets and took 9.88 ms. It now sends 217,000
and takes 8.87, where the data alone needs 8.55.
