# Hosts that pause and crash

Studies of stragglers and failover need hosts that stop, with one digest on any placement. The design is f92a4793's. It lives inside a host, so no lookahead, horizon or causal promise changes.

## Pauses

SIGSTOP was the obvious way, but programs can see it, and it leaves TCP answering. So a pause is one timer event that runs the later events inside itself. No thread is chosen meanwhile, and the scheduler has no new test.
Calls in progress are put off by its length. The stacks ask a pure function of the time whether the host is awake, so a host without programs needs no timer, which would keep the run going.
Without a bound, 100 ms at 100 Gb/s would queue 1.25 GB, so 4,096 packets wait, as in a large receive ring.

Holding back all timers would have needed no test in the stacks. But the NICs' own timers and a job's waits must go on, and each handler would have had to bear being late.

## Crashes

A crash is a fault of the host's links, which the fabric, PFC and the audit knew already, and a kill of its processes. A new block from the worker would have been fresher, but the files lie in the block, and so do packets in flight.
The model's TCP is told to forget. Linux has too much state for that, in modules too, so its memory is dropped and it boots again.

A player that started again would repeat its flows. Giving it only the rest needs a rule for half-sent flows in every player, so that is refused.

## What had changed beneath them

| Since f92a4793 | Now |
|---|---|
| Linux's hosts doze, and note their payloads | A host with outages never dozes, and one that crashes notes nothing. A kernel that had touched a noted page would have left it mapped for the next. |
| Hosts resolve their own waits | The waits go on in a pause. A crashed host is not asked whether its player read its starts. |
| `verify` checks each drop against the faults | It allows a crash's drops only within its times. So a last episode that `until` would cut below a round trip is left out, where it was lengthened. |
| A run can end during a pause | The pause ends with it, or programs would have missed their final SIGTERM. |

**A wrong guess.** A pause of 3 ms held up a ring all-reduce by 3.0 ms with `transport` and `rdma`, but by 4.8 with `tcp` on the model's stack. We blamed its timeouts, yet without any it was 4.9.
That player gives each flow that piles up a connection of its own. Six then share the link and end together, so the ring's next steps no longer overlap. It is the player's way, and no fault of the pause.

## What a review found

| Fault | Cure |
|---|---|
| A periodic pause begins at time zero, before the players had opened their ports. With 700 µs of it on four of eight hosts, the slowest RDMA flow took 8.4 ms and not 0.65. | A pause that begins with a player begins a picosecond later, which is after its timeless start-up. |
| On the default CPU a pause leaves the running turn only at its end. So a timer of 5 ms of CPU time expired after 2. | Such a timer looks again after the pause. |
| A pause was CPU time of a thread that backed off, and was idle twice if a sleep ended in it. | Both are booked by the state at its beginning. |
| After a crash Linux counted received packets from zero, but not sent ones. | All counters begin anew, on both stacks. |

## The defaults, reversed

Ten bugs had one cause: whatever nobody had listed went on in a pause, or outlived a crash.

**A pause now holds every timer** that is not marked as going on. The marked ones are the cards', the job's, the faults' own, and programs' timers and timeouts, which only make a thread runnable.
A timer is held when it comes due, and not when it is armed. So those of one pause fire in the order of their times, and a handler can still read when its timer is due.
The fear that handlers would not bear being late was nearly groundless: only the launch of programs compares its time with the clock, and it goes on.

**A crash takes no time.** Its threads must still unwind, since their stacks hold references. But the host is *dying* meanwhile: nothing is paid for, no barrier of the RDMA NIC is awaited, and Linux's card is still.
So the wipe comes at the crash's instant. The model's stack is destroyed and made afresh too. It was first only wiped, in the belief that nothing that it kept was visible. But its packets' ids went on, and so did its bucket for ICMP errors.
Three things are carried over by name: the names of the pool's shared tails, which the worker remembers, the driver of an owned NIC, and the sink of TCP's samples.
Ports and fragments' ids are drawn anew from the crash's time, or the second life would repeat those of the first to peers that still hold them.
A thread in a kernel module's wait that no signal ends would still hold the restart up, if that wait outlasted the crash.
