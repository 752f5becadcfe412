# Shifts that overlap their steps

**Problem.** The six shifts of the whole run took 2.7 to 8 s each, most of it for the slowest leaver, which leaves because it is robbed. All went in a row: every giver packed everything, all voted,
each giver sent to one heir after another with 1 MB in hand, and only then did anybody take its engine down, meet the new team, start hosts and build again.

## Now

- **The vote comes first.** It was there for a host that cannot be saved. That is known beforehand, unless a process has been killed from outside, which is a failure anyway.
- **Pages leave as they are packed,** from the threads that pack them. Up to 48 MB may be unsent, so packing runs ahead and all heirs' connections work at once.
- **Everybody else rebuilds meanwhile.** After the last page there remain its heir's hosts and engine, the packets under way, and the first rounds. The round that fences off the old codecs is posted before the wait, and finished after it.
- **The chunks are compressed.** They were 0.3 to 0.9 MB of a pod's 9 to 16.

It also ends [a bug](bugs/shift-takes-thrice-the-memory.md).

## Measured

`bench/far_machines` with four workers of one thread on four cores of a busy machine, 5 ms each way, 15 µs a kilobyte, and one worker that runs for a third of the time. 2,048 hosts of the reference, and the same
nine shifts by `SLOWLIGHT_TEST_SHIFTS`, alternating. The changes were timed together.

| Seed | Before, s | After, s | The longest shift |
|---|---|---|---|
| 1 | 26.0 | 14.7 | 7.9; 3.7 |
| 2 | 14.1 | 10.7 | 3.4; 3.2 |
| 3 | 16.7 | 12.9 | 4.3; 3.3 |

## What stands in the way

The bytes through the slow machine. A host of the reference has 205 kB that are not zero, and packs into 43. The packets under way add 1 to 5 MB to a loaded pod.

| Idea | Finding |
|---|---|
| Send the pages an epoch ahead, and then what has changed | About half of a host's packed bytes are in pages that stay the same for 1.5 ms. But the robbed machine would pack twice and send 1.5 times as much, in windows that all wait for. Not built. |
| Find more pages that hosts share | Only 8 kB of the 205 equal a neighbour's. The others hold its addresses, flows or payload. |
| Keep the codecs and the engine | Taking down and rebuilding takes 0.1 to 0.2 s for 512 hosts, and now mostly hidden. |
| We suspected the takers' flows, which need a pass over all 50 million | It takes 0.6 s, beside the last epoch and the packing. |
