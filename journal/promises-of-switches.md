# Causal sync with shared buffers, PFC and rerouting

## The problem

Causal sync gains a packet's whole way through a pod in one exchange, because split switches make the stages a ring with one cut in it. A shared buffer couples all
ports of a switch with no delay, a pause frame runs against the ring, and a detour may turn up again after coming down. So with any of them every switch was one
element, neighbours fed each other both ways, and an exchange gained one link.

## Options

| | Links for each exchange | Why not |
|---|---|---|
| Whole cores that promise not to pause | 2: four links, two cuts | Too little |
| Whole cores, and a copy of each port in its pod that predicts it | 4 | Every descriptor crosses twice, and the promise is an exchange older |
| Split switches with fixed shares of the buffer | 4 | ECMP uses five times a share harmlessly, and there is no way on when a share runs out |
| Run ahead, and roll back on a pause | 4 to 6 | Synchronization is conservative here |
| **Two forms: split while a promise holds, and joined otherwise** | 4 | Chosen |

ToRs pause in most windows of a loaded run, so they stay whole. The switches above them are *split* or *joined*, all at once: every pod feeds every core, so one whole core
would hold all pods to its pace anyway. Both forms have the same elements. A joined switch lives in one of its parts, and the others are vacant. Joined is the old
model, so it needs no argument. Engines start joined and are saved joined, so a checkpoint knows nothing of all this.

## The promise

After each window every partition tells every other its *census*:

- for each stage, a time before which none of its elements will do anything more;
- for each upper switch, the bytes that are queued in it, wait in its inboxes, or were exported to it in this window, with bounds on one input's and one lossy queue's part of them;
- for each upper switch, the most lossy bytes that are bound for one of its ports from anywhere. Under ECMP and spraying a packet's way is a hash, so the census follows it;
- the bytes of the *unrouted* lossy packets, whose way depends on the queues that they will meet.

All partitions then compute the same time P, and no cap exceeds the highest P so far. Let `carry(l, t)` be the most IP bytes that link l can begin at or after t and have handled
before P. For a switch with F bytes to share, and with `t(l)` the time of the stage that sends on l:

    total   = known bytes + sum of carry(l, t(l))
    account = the most known from one input + the greatest carry(l, t(l))
    queue   = the longest lossy queue + the lossy bytes bound for one port + the less of:
                  sum of carry(l, t(l))
                  all unrouted bytes + sum of carry(l, the hosts' time + the least delay from a host to l)

P is the latest time at which, for every upper switch, `total <= F` and `max(account, queue) <= alpha * (F - total)`. `queue` counts only if some priority is lossy.
Its last line is what makes 400 Gb/s work. With PFC on one priority, any host may begin to send on another, and all inputs at line rate would fill one queue in 2 µs.
But such packets must be in some queue already, or still have to come all the way from a host.

### Proof

Call the run with whole switches the true one. Claim: if no upper switch pauses anybody when they are split, none refuses a packet in the true run before the highest P, and
the split run equals the true one until then. (A pause begins only with a refusal by the shared part of the buffer.)

1. Until the true run's first refusal at an upper switch, the ports of such a switch do not affect each other, but for adaptive routing and flowlets, which look only at ports
   of one part. No upper switch sends a pause frame. A ToR's frame concerns one down port, and goes to the part that has it. So up to that time the runs are equal.
2. Suppose that the first refusal is at time x, below some P. Take the first census whose P exceeds x. All caps before it were at most x, so everything that it describes happened before x,
   and is true by 1. Its stages' times assume only that no upper switch pauses, which holds before x.
3. Take a packet that is in the switch at x, or is the one refused. Either its sender had begun it at the census or not. If so, it was queued, in an inbox or among the exports, since no part had
   passed x and sent it on. (Exports of earlier windows were taken in when this one opened.) If not, it began at or after `t(l)` and is handled before P, so it is within `carry`. Faults only slow links down.
4. So at x the buffer holds at most `total`, and the packet's account or queue at most `account` or `queue`, itself included. The threshold falls as the buffer fills. So the packet is admitted, which contradicts 2.

The parts of a switch are at different times when they are counted, so a census says nothing of times before the last cap. Step 2 needs only later ones.
A packet's priority changes only by trimming, and no switch trims a priority that is lossless on every link. Only those count as lossless.

### Detours

A packet is a *stray* if it is bound for an upper switch that has lost all its shortest paths to the destination but has a longer one, or comes down to a switch that is not above the destination, until it has left that again.
Any other packet's next links are among those that it would have without faults, and lead to switches that still have a shortest path. So it goes up and then down, and never becomes a stray
while routing stays the same. New packets are no strays unless some ToR itself needs a longer path. Hence P ends at each change of routing. There all partitions look through their queues, and the
switches are joined only if there is a stray or such a ToR, and only until there is none.

### Changing form

When the floor reaches P, everything before P is done and nothing after it, so all parts are at one time. A census at rest then decides. If it gives no promise, each port's state, queue and arrivals
go to the element that has the port in the other form, in one more round. Joined switches are counted again after a number of windows that doubles while the attempts fail.

### What guards it

Each of these aborts the run with `broken switch promise`, in release builds too, and no recovery is tried.

- Every P is checked against the bound again, apart from the search that found it. That catches one picosecond.
- The packets that a census finds on their way must cover the links' own tallies of sent less received. I first demanded equality, and a real run failed at once: a partition may
  take in a fast peer's exports a window early, and they are then counted twice. That only shortens the promise.
- A part stops if its own share of the buffer refuses a packet, or if a packet needs a port that it lacks.

No part sees the whole buffer, so an error in the bound's formula itself could pass all three. Only tests guard that: a whole switch is given the worst flood, must refuse nothing before P, and
for at least a tenth of the seeds refuses at P itself.

## Any Clos

A graph's pods are what is left without its top tier. A table gives each NIC a *place*, in the order of pods and racks, and the fat tree's arithmetic then works on places. A graph lists its cables in any order, so
a part spans a range of ports and owns some of them. Renumbering the links would have been simpler, but ties are broken by their numbers. A tree of two tiers gets its racks as pods. Strict layouts are as they were.

## Measurements

Sixteen one-thread workers on four cores of a busy machine, over loopback, from about 100 µs on in cuts of 0.4 to 1.4 ms. The figures count windows; a survey and a change of form are one more round each.

| Case | Link delays a window | Same digest as |
|---|---|---|
| The reference with 32 MB and PFC on all priorities | 3.86 | one worker; strict |
| With 32 MB and no PFC | 3.69 | not compared |
| The reference with a core link that fails and is rerouted | 3.77 | one worker |
| The reference's tree at 400 Gb/s and 1 µs, 1 MB a port, `hpcc` with ECMP and one lossless priority | 3.58 | the run below |
| The same, when every lossy packet counted for every queue | 2.07 | |
| 4,096 RDMA NICs on rails in 16 pods, as above but DCQCN: all send 6 MB to the next pod, and later around their own | 3.84; 3.3 in the worst epoch | one worker |
| Its first 600 µs with adaptive routing | 3.63 | not compared |

Three alternating pairs of the first case took 3.4, 3.8 and 3.8 s under causal sync, and 4.7, 5.0 and 4.7 s under strict. Loopback has almost no latency to hide, and separate machines were not timed.
Counting, reading censuses and finding P were 2.3% of the processor time, most of it for each partition alike.

With four pods, ECMP and the bundled transport, whose queues then grow to a megabyte:

| `alpha` | Pauses of aggregation switches; by them | Link delays a window | When each part's fullest account was added up |
|---|---|---|---|
| 0.125 | 0; 0 | 3.83 | 3.74 |
| 0.08 | 12; 0 | 3.42 | 1.82 |
| 0.06 | 97; 4 | 2.13 | 1.31 |
| 0.04 | 422; 47 | 1.17 | 0.97 |

The parts in one partition are now added input by input. A core's parts lie in many, and their fullest accounts are still added up. A lasting storm costs 3% more windows than strict sync, and a survey for every 32.
The first table was taken before this change.

`training-16384.yaml` then ran 3 ms on all its NICs, with `forward: 20us`, 8 microbatches, and sizes of 400 kB and 4 MB. It gained 3.60 link delays a window, from 3.9 early on to 3.1 in the densest part.
It was interrupted and resumed from a checkpoint on the way, and had one worker's digest.

## Left open

- With a pod on several machines the loop between a ToR and the down ports above it crosses a cut, so an exchange gains one link, and the switches stay joined. [The cut by planes](cut-by-planes.md) now makes that two in a fat tree.
- Lossy acknowledgements under adaptive routing are unrouted, and count for every queue. Counting them by pod would help.
- One stray joins all upper switches, not only those that it passes.

## What an exchange gains, in full

The *cut by pods* keeps each pod on one machine. It works on a fat tree of any wiring, and on a `graph` that is a Clos: links join only neighbouring tiers, each aggregation switch reaches every ToR of its
pod, and each core reaches every pod. With two tiers a rack counts as a pod, and the gain is two links less. On any other graph, or with `return_to_sender`, an exchange gains one link.

The *cut by planes* works on a fat tree of three tiers. It keeps only racks and planes whole, so any rack may lie on any machine. A plane is one aggregation switch of each pod, with the cores above them.
The 16 pods of `fattree-4096.yaml` have 256 racks and 16 planes: on 64 machines, each gets about four racks, and every fourth also a plane.

With a shared buffer, the switches above the ToRs promise after each window how long they cannot pause or refuse a packet, whatever the hosts send. The gain shrinks as their
buffers fill, is one link while any of them pauses or drops, and then grows again. ToRs may pause at no cost, and under the cut by planes so may cores. PFC's headroom is not shared, so list only the `pfc.priorities` that you use.
A change of routing costs about two exchanges, and the gain is one link while some packet needs a longer path.
