# `transport` left its link idle, or served flows out of turn

The grid has equal hosts, deep buffers and ECMP, and judges only the last flow. Plain runs beside model 5's guests showed three more faults. Each row is on top of the last.

| Case | Cause | Model 5 | Before | Now |
|---|---|---|---|---|
| 8 × 5 MB from hosts of 10 Gb/s to one of 100: the last flow, ms | Each sender got a window for 100 Gb/s, so two used up the budget. A flow's first credit tells its sender's window, and now limits its credit and its batch. | 16.2 | 16.2 | 4.1 |
| 8 × 3 MB, sprayed, default buffers: the last flow, ms | A flow of low priority measured a round trip of 420 µs, lost its tail, and waited for twice that. Probes now start from the empty path's round trip. | 2.01 | 2.56 | 1.97 |
| The same at 10 Gb/s: mean slowdown, ideally 4.5 | With its own short round trip, a flow counted as stalled within one batch's time. | 4.64 | 5.03 | 4.64 |

The probes' other floor, the receiver's turn, is enough for wide incasts: without the measured round trip, `hpcc` on a core of a quarter of the rate sends 0.4% more packets.

**A slow sprayed link.** When one of eight sprayed uplinks runs at a tenth of its rate and overflows, packets are up to 0.8 ms late. The window for reordering was twice the worst lateness, rounded up to a power of two,
so a loss was certain only after 2 ms. It is now 1.25 times the lateness, rounded up by an eighth at most. With no margin at all, a queue that still grew drew 4% of needless repeats; with this one, 1%.

| A permutation of 10 MB: the last flow, ms | Model 5 | Before | Now |
|---|---|---|---|
| One link at a tenth | 1.25 | 2.01 | 1.57 |
| At a quarter | 1.18 | 1.48 | 1.20 |
| At a tenth, with buffers that drop nothing | 1.41 | 4.06 | 4.11 |

The rest is the price of not repeating what was not lost: in the last row the slow link needs 4.1 ms for its eighth of the bytes. Model 5's guest repeated whatever was late.
On an oversubscribed core that drops nothing, that habit cost it a third more packets and time.
