# What the fixes of model 15 cost the reference

**Problem.** `reference-10ms` seemed 4% slower than with be98bc9b, and that release's `transport` binary took 1.28 times the CPU.

## The reference

Both builds ran 5 ms of 1,024 hosts at once on one core, under `perf`, each with its own guests. The new one took 0.98, 1.01 and 1.01 times the CPU.
Only two things recur: the guest's own code has 1 to 3% more samples, and `write` has 0.4% of the run. Both fit the ring in which a player now counts its new bytes. So the cost is about 1%.

On 32 quiet cores, with [crews](crews.md), in two sittings of alternating runs without `verify`:

| 10 ms, wall seconds | First | Second |
|---|---|---|
| be98bc9b | 8.83, 8.66, 8.57 | 8.44, 8.34, 8.58, 8.35, 8.49, 9.17 |
| Now | 9.36, 8.21, 8.52 | 8.20, 8.46, 8.54, 8.27, 7.67, 7.82 |

They are level within the spread.

## The release's binary

It took 1.23 times the CPU in one pair. It now formats and writes a row of `new_bytes.csv` for each sender and microsecond, on every host, since a probe may change nothing that a program does.
Its own code grew by 42%, which is two fifths of the loss, and a third is in the runtime, which answers its calls. Asking only measured hosts would bring that bug back. **This was not won back.**
Not journalling the rows of other hosts would save under a tenth of the loss, by the profile.

## A worker in the whole run

By its logs, the run of 65,536 hosts computed for 2.24 core-µs a packet under load, and its threads had tasks for 0.97 of that time, if decoding is counted. So neither scale nor idle threads are the cost.
In a profile of eight causal workers, nothing but the guest has over 3%.

| Tried or counted | Result |
|---|---|
| Three small things: no sort of one bundle, departures built in place, and more prefetching of ports and links | +0.4% of CPU, side by side. The misses only moved. Dropped. |
| Packs and work units of 64 hosts, not 32 | −3% of CPU on one thread; on two causal workers the runtime lost what the kernel gained. It halves the units that can leave a robbed core. Dropped. |
| Causal windows alternate around three steps of the hosts, and the longer leave slivers of about 25 ns | 8% more runs of groups, of a few hosts each. Under 1% by estimate, and left. |
