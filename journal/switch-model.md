# The switch model, and the cost of a hop

**Problem.** A data packet and its share of acknowledgements cross five to ten switch ports, and the whole packet has
5.5 µs of CPU. The same code must also give a shared buffer, PFC, trimming and faults, at no cost when they are off.

## Two kinds of element

Ports with buffers of their own need no common clock: each can run a whole batch by itself. A shared buffer, PFC
and adaptive routing make ports depend on each other, and then their turns must be merged in time order, through a heap.
One loop with tests for each feature would have charged the reference for that heap. So there are two loops over one set of
ports, queues, marking and auditing, chosen for each element. A lossy link or one measured port moves only the elements that
touch it to the slower loop. Both loops are compared with the same naive simulator.

## Decisions in the model

| Question | Chosen | Why not the other |
|---|---|---|
| When does a packet leave the buffer? | When it starts to be sent | At its end would need an event for every packet, also at an idle port. The difference is one packet of buffer. |
| Random marks, losses and spraying | A hash of seed, place and packet identity | A stream for each port is state to checkpoint, and makes one extra packet change every later draw. |
| Spraying | Random | Round robin locks into step with traffic that alternates data and acknowledgements. Not built. |
| Faults | Functions of link and time, applied by the link's receiver | Events would have to cross partitions, and would keep an idle run from ending. |
| Routes around a failure | Whole switches, and a detour for each rack that a packet is bound for (`detours.md`) | A shortest detour may go down and up again, and a switch cut into up and down ports has no inlet for that. |
| Telemetry and captured bytes | A side record whose index takes the body handle's place | A pointer would make every descriptor 40 bytes. |
| Telemetry on the wire | The sender leaves room | Packets that grow would need the MTU, the buffers and the body pool to allow for it. |
| The busiest ports | The top few of each interval | The top few of the whole run cannot be known without keeping every port's series: 24,576 rows an interval at 4,096 hosts. |
| A measured port in a deadlock | Its rows end after 1 ms of standing still | At first it had a row in every interval until `stop`: 100,000 a second at 10 µs, all alike, and made in one step when idle time was jumped. One row for the whole standstill would be known only at its end, after later rows have been written. Ending them at once would leave holes in ordinary pauses, whose `paused_ns` users add up. |
| An expired TTL | A logged drop, and no ICMP reply | A packet's identity is a host and that host's count, its body lies in that host's pool, and the audit and `verify` match every arrival to a host's departure. A reply from a switch would be a second kind of packet in all of those, and switches would need addresses, for what the drop log already tells. |

## Speed

`fabric_bench`, one thread, CPU time for each switch hop. It includes the audit and the hosts' ends of their links. Half the
packets are acknowledgements, which follow their data closely and so queue behind it at most hops.

| ns a hop, on a quiet 32-core AMD EPYC (family 25): median and range of three | First version (adb8e77) | With prefetching (2b1e0a6) |
|---|---|---|
| 4,096 hosts | 80 (76–85) | 63 (62–64) |
| 32,768 hosts | 105 (105–108) | 83 (81–83) |
| 4,096 hosts, shared buffer and PFC | 125 (120–125) | 117 (113–119) |

That missed the target of 50. Nearly half of what was left was the ports' own loop, where whether a packet waits is a branch that
cannot be predicted. Dealing packets to elements and sorting them is a quarter. A loop that only forwards through FIFO ports,
with no priorities, limits or audit, took 49–50 ns beside it on the development machine.

The first version was laid out for the cache and I expected it to be near the target. It took 54 ns a hop on 256 hosts and 98 on
4,096, on a busy machine. The profile put the difference on two loads: a queue's free slot, and the first read of a bundle. Each
is touched once a round, and a round of the whole network is several times the second-level cache. The order of a round is known
beforehand, so the next element's ports, tallies and slots are now fetched while this one runs.

Two more changes came from the same profile, and were measured only together with it. A port's byte count and its mask of priorities shared a word as bit-fields, and each
read of the word waited for a one-byte store. And routing a run of packets before queueing any of them takes the hashes out of
the way of the branches, which are mostly guesses.

No gain that I could measure came from huge pages for the heap (103 against 98 ns before the prefetching, 78 against 77 after), nor
from turning off GCC's vectorizer. Replacing two branches by arithmetic was within the noise too.

### A timetable for each port

While a queue is too short for a drop or a mark, a packet starts when it has come and the one before it has ended: a maximum, and no
branch. Only a packet that outranks some that wait needs more. Timings on a busy machine differed by 30% from run to run, so each
pair of builds ran at the same time on one core, which brings that to about 1%. A gain is against the last change that was kept, unless it says otherwise.

| Change | Effect |
|---|---|
| Booking all of an element's packets in time order, and sending them in a second pass. A port with any queue left from the last batch took the old loop. Not landed. | 0 to 4% on a shared core, 3 to 9% alone |
| Instead, dealing the batch to the ports and running each by itself, with its old queue in the timetable. A port's dozen packets are sorted by comparing all keys with all, eight at a time. | 11% against the start |
| Dealing in one pass into piles with room to spare, and turning off GCC's vectorizer, which here did cost: it joined neighbouring fields and then waited for their stores (8ab1fd2) | 4% more on a shared core; 21 to 27% against the start alone |
| Batches of two rounds (01acfeb; see `threads.md`) | 7 to 10% |
| One pass less in the sort, a minimum that had compiled to a branch, and one more stalled load (213b7c4) | 4% |
| A stock of bundles instead of the heap, at 32,768 hosts | 2% |
| Elements and bundles packed in huge pages (2dd91f4, taken out by ea2871d) | 1% at 32,768 hosts, and nothing in a real run |
| `-march=x86-64-v3`, or `-O3` | nothing |
| Keeping a host's outgoing packet in registers | 2% slower |

I had blamed the branches, and removing them at first gained nearly nothing. When two hardware threads share a core, one's wrong guess
is the other's turn, and only the count of instructions matters. The first attempt traded branches for instructions, and the busiest
ports, which always have a queue, never reached its quick path.

| ns a hop, on an idle EPYC (family 25) | 49faef6 | 213b7c4 |
|---|---|---|
| 4,096 hosts, 400 µs | 65.5, 64.5, 84.5 | 46.9, 49.0, 49.5 |
| 32,768 hosts, 400 µs | | 48.4 |
| 32,768 hosts, 140 µs, much of which is the first touch of memory and the final cut | 79.5, 79.6, 79.1 | 69.5 |

The profile is now flat: 28% is the timetable with the sending, and about 12% each routing, dealing to elements, and sorting.

The random scenarios had buffers so small that the timetable was hardly ever used, and so a kind with roomy ones was added. It caught
three planted errors: overtaking a packet in the picosecond in which it starts, a queue longer than the timetable, and a limit that
forgets what is already queued.

## Does the test find errors?

The fabric agreed with the naive simulator at the first run, which proves little. So each test now asserts that its scenarios did
produce drops of each kind, marks, trims, pauses and telemetry. Five planted errors were each caught by the default seeds: a port
that yields to an arrival in the same picosecond, a horizon 20 ns too far, two fields left out of a checkpoint, and PFC resuming
without its offset. A longer run of 12,000 seeds found no difference, and ThreadSanitizer no race.

One closed form did fail: with `alpha` 4 and eight ports, single queues were two packets off their share. My tolerance was wrong.
Each packet moves the threshold by `alpha` packets, and the mean over the ports is within one.

## The rules in full

A packet that is not admitted takes the room of the last packets in the longest queue of a lower priority, at any port, if
that queue is longer than its own. So no packet is lost while a lower priority has a longer queue. `buffer_scope: port` turns
this off, and PFC's packets neither take room nor give it up. Otherwise the packet draws lots in its own queue or, if that
is empty, in the longest of its priority.

Headroom comes out of `size`, for each link and lossless priority. It needs the link's rate × (twice its latency + both
switches' `latency`), three full packets and a pause frame: 62,798 bytes at 100 Gb/s, 2 µs and an MTU of 4,200. A smaller
`headroom`, or a `size` that leaves no room for a packet, is refused beforehand. Where a fault slows the link that carries
the pause frames, the switch also holds what arrives while they are late, beyond `size`.

A **deadlock** is reported under `warnings` in `summary.json` and in the closing table, with the cycle of ports and the
time since which it has stood. Of several, cycles are named until each port that is in one has been. It counts as one when the packets that wait at such ports are by themselves enough to keep them all paused,
whatever else leaves their switches, and no packet or pause frame is still on its way between them. The run goes on, since the deadlock is its result. One that stood when a link went down, which may end it, is reported with that time.

Of two senders in a fixed phase, one would always join a moment later, and get more marks. So a packet that joins draws one among
itself and those that came in the last four packet times. If that is another flow's, has no mark, and in its place the new packet would have
got none, it takes the mark. The number of marks stays the same, and a lone flow's are exact.
