# Eight hundred machines

**The questions, which 32 cores cannot answer.** Do the promises hold on 800 separate machines of one core, through a pause of 2 s and a power cut?
How much of the time are they idle, how far is a window from a bare exchange among them, and how long does the recovery take?

## The rehearsal

72 workers ran 384 hosts in network namespaces, on four busy cores. They joined over 12 s. A pair that had been silent for 30 s lost all its packets for 1.5 s,
which overstates how the real machines' network delays a first packet.

**Nearly every window then waited for a handshake.** Beyond 64 workers, two that share no link connected when one first had more than a few hundred bytes of bodies for the other,
and all others waited for that. Such frames now travel along the exchange, up to 48 kB each. The peer is dialled beside the run, and only after 128 kB, so short flows dial nobody.
The dilation there fell from about 330,000 to 13,000, in one run each, the first beside a build.

## The runs

One sitting took 271 core-hours, of which starting the machines took 118. They were virtual (Zen 5), 3 ms or more apart, through tunnels that use their own core; their speeds may differ twofold.
The coordinator had a machine of eight cores. The cuts are of the reference, with default options, seed 60417 and `traffic.start=20us`. One worker's digests were computed beforehand.

| Cut | Build | Faults | Outcome |
|---|---|---|---|
| 1.5 ms | 2c758366 | None | Verified, with one worker's digest. It took 33 s, of which set-up took 5. |
| 6 ms | 2c758366 | A pause of 7 s, and a power cut | **Aborted at 2.02 ms by a bug.** What it had committed verified. |
| 6 ms | With 42aadc57's fix | A pause of 5 s, and a power cut, with a spare | Verified, with one worker's digest, in 119 s |
| 3 ms | The same | A silent power cut, with no spare | Verified, with one worker's digest, in 74 s |

The pauses were meant to last 2 s. The first kind of power cut loses unsynced writes, and the machine then answers with resets.

The bug came from the rehearsal's own change, and had passed the simulation, a second reading, a further rehearsal and six restores on 1,000 local workers.

**The promises held from outside too.** `status` asked all workers about every 1.5 s, and 40 machines' clock files were read every 50 ms. `tests/faults/check.py clocks` passed for the last two runs:
clocks lay within a window, none moved on during an outage, and no commit was taken back. Time went on within 0.1 s of the pause's end.

| Seconds | Detect | Gather | Restore | Replay | To new progress |
|---|---|---|---|---|---|
| The power cut with resets | 0.56 | 0.33 | 0.69 | 0.50 | **2.1** |
| The silent one, dividing the network anew among 799 | 10.6 | 1.2 | 3.5 | 4.1 | **19.5** |

The first was lucky: it came just after a checkpoint, so no epoch was replayed. Checkpoints were about 5 s apart, and most paused the run for under 0.1 s.

## Where a window goes

Over each run's second half, which has no fault. The last two runs were also being watched, and traced their windows. All chose a ring of three hops.

| | 1.5 ms | 6 ms | 3 ms |
|---|---|---|---|
| Dilation | 14,170 | 13,719 | 13,395 |
| A window, ms | 28.3 | 27.4 | 26.8 |
| Mean compute; each window's slowest | 0.41; 4.7 | 0.43; 5.0 | 0.43; 4.9 |
| The exchange, with the wait for the slowest | 20.0 | 21.1 | 20.4 |
| Between epochs | 7.9 | 5.9 | 6.0 |
| **Idle:** the share of wall time outside compute | 98.6% | 98.4% | 98.4% |

A machine sent 29 or 30 frames and 8 kB in a window, and used at most 64 MB. The coordinator used 0.4 of a core and 155 MB.

Exchanges alone, among the same machines between the second and third runs. Each figure is the mean over a second or two, in ms.

| Shape | `bare_exchange`, over TCP | `exchange_bench`, empty | With 1.5 kB for its neighbours |
|---|---|---|---|
| A tree of three hops | 18.0, 16.6; over UDP 15.6 | 16.0, 16.1 | 18.3 |
| Three hops of about nine messages: a grid, or our ring | 15.9, 15.4 | 16.2, 17.4 | 16.1 |
| A grid of two hops | 20.3, 21.5 | | |

**So the machines are idle almost all the time, and on this network strict sync cannot avoid that.** The best bare exchange alone is a dilation of 7,700, and would leave them 97% idle.
Ours is within 4 to 13% of it, and a whole window takes 1.8 times as long. The bare medians were 12 to 14 ms for three hops, and one round in a hundred took 70 to 140. Spinning made a bare round three times as long.

What is ours to gain lies between epochs: over a fifth of the time, for their extra rounds, the coordinator's order and checkpoints. A longer `--epoch` should shorten that, and was not tried. Nor were causal sync and fresh payloads.

Release 0.1.0 had a dilation of 20,200 to 23,600 on 800 such machines, in another sitting, and its slowest machine computed for 15 to 19 ms of a window. That was probably the wait for handshakes.
