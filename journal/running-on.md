# Running on past an epoch's end

**Problem.** In the whole run of 65,536 hosts on 64 machines, 54 of 871 s lay between epochs: 249 ends of 0.21 s. Each end waited for all machines four times in a row, and any such wait
costs 20 to 35 ms there, since somebody's cores are always being taken. From `partitions.csv`, over the epochs without a shift:

| Step | s | Now |
|---|---|---|
| A round in which all voted on going further, which only a paced epoch can | not logged | Only if paced, or before a timing |
| An empty round, to be timed | 8.7 | After as many windows as there have been, or 256 |
| Closing, until the last member had reported, beyond the median one | 17.5 | Part of the next window, which waits for the slowest anyway |
| The median member's closing, the coordinator's decisions, and the order's way back | the rest of 53.3, with the first row | The team works meanwhile |
| Waiting for workers that sit out | 0.3 | Was never the problem |

## Options

| Option | Verdict |
|---|---|
| Keep two orders under way | The driver, the committer and the checkpoints all count on one. Every shift and checkpoint would come an epoch later. Not built. |
| **Begin the next epoch without its order** | Kept. Its start needs only `latest_end` and to know that it is unpaced, and the last order can promise both. The budget, the checkpoint and the shift matter only at its end. |
| Run on as a short epoch of its own | It would end with a broken window. Not built. |
| Epochs of 8 s | An end now costs what it breaks: 0.9 to 1.2 windows more than the time needs, which are light. That is about 4 s of the whole run to gain (estimated), for twice the records in memory and later shifts. Not done. |

Each partition says in its share whether it still lacks the order. The first round in which nobody does ends the running on, so nobody waits. If the order is late, all come to rest after half the epoch's budget, which counts against that epoch.
So a slow disk still stops the run, a fraction of an epoch later. Windows open only under the lease, as before, so a silent coordinator or worker freezes the clocks just as soon. Replays run on too.

## What we had not foreseen

- **The removed rounds were also a fence.** Without them a quick peer's packets of the next epoch can arrive while the last round is still awaited, and would be counted as on the wire. Packets' records now bear their epoch's start, 8 bytes each, and wait in their lane.
- **An epoch had two windows at least,** one before its order and one to hear the budget in. `test_long_links.py` found that, with windows longer than the budget. After running on for all its time, a team now holds one empty round instead.
- The simulation's observer counted the toy hosts' arrivals as they stood, which may now be in the next epoch.

## Measured

Four workers under `bench/far_machines` at 15 ms each way, 256 hosts, causal sync, 5 ms. The gap is `wall_s` less `compute_s` and `exchange_s`, in epochs without a checkpoint. The builds alternated.

| Seed | Mean gap before; after, ms | Median | All epochs, s |
|---|---|---|---|
| 11 | 73; 17 | 68; 3.5 | 9.14; 8.85 |
| 12 | 72; 19 | 68; 2.9 | 10.03; 9.05 |
| 13 | 73; 24 | 70; 28 | 10.26; 9.92 |

What remains is the timed rounds, which are still frequent in a run's first eight epochs. The two changes were not timed apart. An empty round took 16 ms here, so each has about half.

## Epochs that were cut short

An epoch gave up its overtime once it was 0.25 s behind the *best* of the last three. On robbed machines that is the usual state, so 123 of 249 epochs were short, for six shifts.
It must now be a quarter of its whole length, 1 s, behind their *median*. Less would not pay for a shift. A member that becomes four times as slow still ends the epoch within 1.4 s. This was not timed alone, since one machine does not have those spells.

## Left alone

- **Checkpoints** are spaced by their cost, so cheaper ones would come more often and save no time.
- **The 1,191 light rounds** after the load are exchanges and little else, at 12 to 30 ms each. Only a smaller team could shorten them.
