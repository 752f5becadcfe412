# A hot partition

**Problem.** A 64-to-1 incast at line rate on 768 hosts was reported to make one worker 1.5 times as slow, and six about twice. The target for the ratio of those costs was 1.1.

## With the reference's buffers

`bench/hot_spots.py incast` on 32 quiet cores of an EPYC, in two sittings. Each figure is a pair's dilation with the incast over that without.

| Hosts | Workers × threads | Before the fix below | After it |
|---|---|---|---|
| 768 | 1 × 6 | 1.34, 1.18, 1.33 | 1.21, 1.47, 1.43, 1.21, 1.51, 1.11 |
| 768 | 6 × 1 | 1.49, 1.28, 0.97 | 1.40, 1.60, 1.49, 1.72, 1.41, 1.42 |
| 4,096 | 1 × 32 | 1.12, 0.93, 1.07 | 1.05, 1.03, 1.06 |
| 4,096 | 16 × 2 | 0.81, 0.95, 1.06 | 0.97, 1.11, 1.16 |
| 4,096 | 16 × 2, causal | 1.06, 0.86, 1.06 | 1.14, 1.07, 1.06 |

By the second sitting's medians the ratio is 1.10 on 768 hosts (1.14 by its means), and 1.05 and 1.02 on 4,096. The fix is not meant for these buffers, and the first sitting was no worse. Single rounds on 768 hosts give 0.7 to 1.4, which spans the reported figures.

I had expected a serial chain at the receiver's port, and found none. With six workers on the same two cores, so that all meet the same noise, the receiver's partition had 11% more samples than the others' mean.
Of those 1,650, about 450 were its hosts', 450 its switches' for the lottery and 64 times the packets, 380 the kernel's, and 200 went into compressing drops' records.
That work belongs to the receiver's pod. The least that could move, a rack, is an eighth of a partition.

## Behind a short queue

There the stall was real. [Bodies are held back](shipping-bodies.md#holding-back) during such a flood, and asked for when their packet enters its last queue. 500 kB last for 40 µs, or three causal windows.
But 50 kB last for 4 µs, so the host needs the body in the same window. The holder read its mesh only once its own window was over, and the two computed one after the other.

A partition that has lately held a body back now reads after each task. On 768 hosts, with `--local 6 --threads 1 --set sync=causal --set switch.port_buffer=50kB`:

| | be98bc9b | Now |
|---|---|---|
| ms for 2 µs, with the incast | 1.72, 1.83, 1.83 | 1.46, 1.47, 1.35 |
| That over the run without | 1.55, 1.78, 1.45 | 1.12, 1.34, 1.30 |
| The receiver's compute over the mean | 1.46, 1.45, 1.50 | 1.27, 1.23, 1.15 |

It costs such a partition one poll for each task. The receiver still waits for a round trip and the rest of a task, which will count for more on distant machines. That was not timed.

Leaving held bodies in their senders' pools, and telling of drops in batches, could each save 1% or less by the profile. Neither was built.
