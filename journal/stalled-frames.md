# Frames that the network holds up

**Problem.** In [the whole run](the-whole-run.md) of be98bc9b, 41% of the tail was a machine that began its window late. We had put that down to its cores being taken. Most of it was not.

All figures are of 65,536 hosts on 64 virtual machines of four cores, which talk through tunnels.

## What a trace showed

A laboratory build logged each window on every worker (dece90c9), and then each frame as it left and came (b774512d). In one run, a round took 94 ms, of which the last machine's late start was 52.

- **One machine started 250 to 350 ms late, another each time,** in one round of six to twenty. All others had finished the round 2 ms after the last had sent.
- **It lacked one frame, from one peer.** That frame came in the end, with those behind it. So one pair in 4,000 stalls, about once in 40,000 frames.
- **Nothing was lost.** No datagram was missing, and TCP's timeouts did not rise. Nearly all such frames had 10 kB or more.
- It strikes datagrams and streams alike, and mostly one of them at a time.

We infer a timeout in the tunnel's own transport, and cannot see that. A LAN does the same to a flow whose last packet is lost. This is the exchange that [we could not explain](many-machines-at-their-bound.md#the-targets) twice before.

**Wrong guesses.** The delays matched our own timer of eight usual waits, but frames came before it had fired. The streams used BBR, whose pause of 200 ms would fit, but under CUBIC they stalled as often.

## Knowing that a frame is late

A timer cannot tell such a frame from a slow machine, and [questions slow that machine further](sixty-four-machines.md). But nobody finishes a round before all have sent.
So **a frame of the next round proves that the missing one has left.** It comes when the quickest peer has computed, after about 15 ms. The receiver then asks, if it lacks only a few frames.
Two to seven of the workers ask in each round, mostly for frames that are only a little late. Each costs a datagram, and one or two copies.

## The way round

Variants took turns of 1.5 s within one run, by the wall clock. These are mean rounds in ms, with the standard error over the turns, from 500 to 750 rounds each.

| The late frame goes | With | Without | Verdict |
|---|---|---|---|
| By the pair's stream, and datagrams are distrusted | 47.5 ± 3.7 | 54.4 ± 5.6 | Each needless question left later frames on the stream, where none can be helped. |
| By the stream as a copy, until its datagram is acknowledged (0a6f3727) | 52.5 ± 3.2 | 61.4 ± 4.2 | We guessed that the stalls that were left had both ways in one tunnel. They were probably those below. |
| **As a copy by way of the peer that went on** | 56.1 ± 3.5 | 67.1 ± 6.8 | Kept. That peer has just heard the sender, and has just been heard. |

The last is not shown to beat the second. It also covers a pair whose ways all stall.

In a trace of it, 39 stalled datagrams came by their copies, mostly within 20 ms of the question. The 15 stalls that were left were of frames that had gone by stream, which keeps no copy, being over one datagram of 30 kB.
Sending frames of up to 63 kB as datagrams (1d8f72a2) left about one stall in an epoch, but five to eight in those after a shift, when the codecs learn afresh and frames are large.
So `Detours` now keeps the last 256 kB for each peer, whichever way they went, and the limit of datagrams is as it was. It keeps nothing until a frame has first been late.
A sender may also have lost its core between two of its sends. On a crowded machine the copies that this drew made fresh payloads cross more than once, and a test failed. So nothing is missed over loopback.

**Stalls still came for about 200 windows after each shift.** A new team held a new contest of shapes, and the trees and grids that it tried were slower, and unguarded. That cost 3 to 7 s a shift, against 1.3 for the shift itself.
Now all to all, once it has won, is left in peace for 1,500 windows after a shift or a restore. In the next run only one epoch after a shift was slow. The laboratory build had forced the shape, and so had hidden this.

## What is left

Fresh payloads put more on their way than is kept, and would only fill their links further. Shifts and the rounds between epochs keep nothing. So those still meet these stalls.
The copies cost fresh payloads nothing that shows: 1.5 ms of the reference on 16 machines took 14.7, 11.9 and 12.3 s, for be98bc9b's 13.2, 12.8 and 16.0, and both sent 20 GB.
Nor is a frame missed that goes outside the schedule of a grid or a tree, since its receiver knows only how many such are due.
