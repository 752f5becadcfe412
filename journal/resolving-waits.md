# The host resolves waits

## The problem

Players read the waits from their list. Three columns could not say all that a collective or a trace waits for, so a second, exact list grew beside the first, with leading
zeros, leads and spans, and then a third file in which players told when their waits had ended. A player that read only the plain list was wrong by up to four times, and nothing
said so. Five known issues had this one cause. [Traces](traces.md) has the coordinator's side.

## The design

A player reports flows at both ends, and reads starts from a file. The host's runtime holds a graph (`traffic/wait_graph.hpp`), resolves it (`contract/wait_resolver.hpp`),
and records each start with the report that caused it.

| Question | Chosen | Weighed, and not built |
|---|---|---|
| Where does it run? | In the runtime. Its state lies in the host's block, so checkpoints, moves and replay needed no code. | In the worker: every report would pause the host, and timers would need a second way to wake it. |
| Which way do edges go? | From what is awaited, so a report finds its waiters by one search. The host keeps only nodes that are partly satisfied. | Backward edges, as in the list: the players' library had needed 100 lines of backlogs to read those lazily. |
| How is the graph held? | As a blob, of which the host caches 64 pages of 1 KiB. Nodes share their shapes, so a collective's flow takes 24 to 28 bytes. | A copy in the block would be in every checkpoint, and grow with the run. |
| Which time counts? | The `done_ns` that the player wrote, so the starts follow from `completions.csv` alone | The time of the write, which no file shows |
| Who reads a row? | Each program has its own queue | One queue for a host loses rows to a second program with the same list. A log for each descriptor could never be dropped. |
| How much does a read give? | One row | All that fit, as a pipe does. A player with one `fgets` after each `poll` left the rest in its buffer: an all-to-all took 411 µs for 388 with no warning, and a tree and a trace stalled. |
| What does a read cost? | Nothing, so a player that reads after each report is as fast as one that knew the waits | Always nothing: a loop of empty reads would stop the clock. So the second at one instant is a call. |

## A processor's choice

A player reads its clock, and reports a little later. If a processor took its next computation as soon as the clock reached its ready time, one that was ready earlier by a
report still to come would lose its turn. So the choice is put off until a report has that time or a later one, or until an outcome is needed: mostly the computation's end.

The first version put off each processor by itself. Against a plain simulation it differed at the 103rd drawn graph, where a step without length and a computation were ready at
one instant. Now all earlier choices are made with the first that is needed, and 3,000 graphs agree.

## What the players lost

`tcp` sized its reserve of connections by flows with equal waits. It now goes by consecutive ids. `rdma` makes a waiting flow's connection by the start of the rows above it.
`rdma --poll 1` looks at the file with `epoll_wait` in each round, since loops with that call can be skipped, and free reads cannot.

## Measured

A cut of the training step: 128 servers, 145,920 flows and 10.1 million packets on four cores of a busy machine, in turns, each build with its own `rdma`.

| | Before | After |
|---|---|---|
| Wall time, s | 4.84, 3.83, 4.50 | 4.17, 3.52, 4.45 |
| Largest process, MB | 144, 148, 148 | 164, 143, 158 |
| The job, µs | 7,730.3 | 7,730.8 |
| Output folder, MB | 25.1 | 28.5 |

The folder grows by the second end's reports, and by about 10 bytes a flow for the recorded starts. The daily experiment, which has no waits, keeps its digest.

## The rules in full

A flow inside a host may be reported once or twice, and its first row counts.

Watch the file with `poll`, `select` or `epoll` beside your sockets, or read it in a thread of its own. A start is there before the `write` of the report that releases it returns.
But one that follows a trace's computation may come at any time up to that start, since another computation could still go first.

The file is like a pipe that never ends. Each program of a host has its own rows, which are read once, however late or often it opens the file. A read of 32 bytes or more gives one whole row.
So `fgets` or `readline` after a `poll` leaves no row hidden in its buffer, and while rows are left, each read is a new edge for `EPOLLET`.
Reading takes no virtual time, but for a read that finds nothing twice at one instant.

The run fails, and names the host, if:

- a program that has such flows to send never opens the file, or ends without having read from it, a second or more after a start;
- a flow is done without its start, or sooner after it than the links allow;
- flows are left waiting, and a host has reported only the ends that `traffic.completion` names. With `faults`, or within a second of the run's end, the other ends may just be late, so that is a warning.

Among steps that are ready at the same instant, sends go first, and then computations in the order that they would have on an empty network.

Which steps belong together is fixed before the run. Two sends with one tag meet their receives in the order that they would have if no flow met another.
A rank's *k*-th collective of one kind and size meets the others' *k*-th. A group takes them as they are listed, unless all its ranks are ready for a later one first.

A memory node takes its `duration_micros`, as does a node on the CPU that only launches a collective, a send or a receive: it has no `comm_type`, `comm_dst` or `comm_src`.
A node waits for its `ctrl_deps` too, unless they are callers: at most one for each node of the rank, and part of a circle.
Each collective has a row in `collectives.csv`, whose `first_flow` begins first and whose `last_flow` ends last. An uneven all-to-all's `bytes` is the mean for a pair.

If a trace's hosts compute after their last flows, `trace_ends.csv` has `class,host,after,delay_ns,end_ns,earliest_ns` for each of them, with the same meanings.
An `end_ns` after `stop` is empty. A host without flows may run no program, so its computations count in the row of the first flow's sender.
