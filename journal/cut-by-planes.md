# The cut by planes

## The problem

Causal sync gained six links an exchange only while each pod stayed on one machine, or four behind whole ToRs. With more machines than pods that fell to two and one. One core that paused
held everybody to one link. And a pipeline's stage is a pod, so only a few of the machines worked at a time.

## The cut

Each port of an aggregation switch lies with the switch that it feeds. Down ports go with their rack, as a *rack part*. Up ports go with their plane's cores, which stay whole.
A pause frame from a ToR or a core then never leaves its machine. A packet crosses once between two racks of a pod and twice between pods, so an exchange gains three links, or two behind whole ToRs.

| Where rack parts come from | Why not |
|---|---|
| Every causal layout has them | The reference would have 4,096 more elements of one port, also with whole pods |
| The cut is fixed for a run, with its own elements | A checkpoint could not be restored on fewer machines with whole pods |
| **A third form, whose parts come after all other elements** | Chosen |

Engines start and are saved in the form that they had before, in which rack parts are vacant. So placements and checkpoints name the same elements under both cuts, and the cut is derived from the owners.
Switches that share nothing change form once after each start or checkpoint, and count nothing.

## The promise

[The proof](promises-of-switches.md) holds with "aggregation switch" for "upper switch". A whole core that pauses is then like a ToR that does: its frame goes to the one part that has the port, and that link is among
the inputs by which the stages' times are found. Cores keep their state when the others change form.

The prototype suggested that the promise should limit only the aggregation switches, and not the cap. That was not needed. `training-16384.yaml` ran on all its NICs, on 16 one-thread workers:

| Sizes | Span | Links an exchange, by epoch of 5 s, once the load has begun |
|---|---|---|
| As in the example | The first 12 ms | 1.99 to 2.00 |
| A tenth, with `forward: 140us` | The first 9 ms, which pass all 16 stages | 1.98 to 1.99 |

The whole step did not fit four cores. Whole steps at a tenth, on 512 to 2,048 NICs, took about as many windows as with whole pods, or fewer.

## Hosts during the exchange

A ToR that has reached T needs its hosts only up to a link before T, and lets them go on to a link after it. So that step is made after the frames have left. It wakes no host more often.

It was first done under the cut by pods too. There the hosts' lag shortened the cores' promise, which counts the lossy packets that hosts may yet send: 3 to 4% more windows, and in a seeded test 13% more wakes.
It won none of the three runs below clearly, and was taken out. With split ToRs nothing can be put off, since the hosts lie on the way from the imports to the exports.

## Measurements

Four one-thread workers on four cores, 300 µs apart (`bench/far_machines`), with three seeds. The machine had more work than cores, and the times differ more between seeds than between variants. Each seed had one digest.

| Case | Variant | Windows | Seconds in epochs |
|---|---|---|---|
| The reference's traffic, two pods of 128 hosts, 8 ms | Divided pods | 1,974 | 9.9, 3.2, 3.5 |
| | Planes | 1,318 | 6.2, 2.2, 2.6 |
| The step at a tenth, 2,048 NICs in four pods | Whole pods | 3,897 | 18.1, 28.1, 15.0 |
| | The same, with hosts during the exchange | 4,009 | 18.0, 31.3, 20.6 |
| | Planes, with dealt racks | 3,638 | 16.5, 25.3, 15.3 |
| | The same, with hosts during the exchange | 3,633 | 21.1, 16.7, 13.0 |

Dealing costs bytes: every hop of a ring between two racks now crosses. With two servers in a rack, compute rose by a quarter to a half, and nothing was gained. Without a shared buffer, whole pods keep their six links,
which by the cost model is worth as much as the even load. So racks are dealt only for a pipeline with whole ToRs. The threshold of four machines is the fewest that were tried.

## What a crossing costs

The figure is the profile's samples in the codecs, the store and the copies, over those in the guests, which cancels the machine's noise. It is for the reference's traffic on 1,024 hosts and four workers.

| | Three seeds |
|---|---|
| Before | 0.274, 0.264, 0.260 |
| After | 0.203, 0.207, 0.201 |

That is a quarter less, and the aim was a half. Nearly all of it came from one batch of changes, which were not timed apart: a check that was not inlined, numbers packed by words, descriptors coded in place,
a take without a locked instruction, and huge pages for the dictionary. Loading each body's chunk ahead changed the sum by less than the noise. What is left is mostly cache misses, about a dozen lines a packet in two histories,
the store and the body. A body that is found by its number in its lane would spare the store's, which are about a fifth of the rest.

A body whose descriptor comes back now stays in its sender's pool, and the store holds its handle. It is copied only for a checkpoint or a shift. Such packets are few on many machines, and this was not timed alone.

## Left open

- Only a fat tree of three tiers is cut so. A graph keeps the cut by pods.
- A plane is not divided, so beyond as many machines as racks and planes, more gain nothing. With exactly as many machines as racks, those that also have a plane are the slowest.
- A pipeline in a trace or a file of flows is not recognized as a moving load.
