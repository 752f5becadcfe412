# Lists of flows that are made as they are read

**Problem.** 100 million flows filled the disk before the first packet. A worker kept 40 bytes for each end of a flow, wrote each host's `{flows}` of 50 bytes a row, and hashed all of those at every checkpoint.
20 million flows took 4.0 GB by the first commit.

## What cannot change

A flow's id is its place in one Poisson process for the whole network, whose times are a running sum. So to find one host's flows, somebody must draw all. And every player so far reads its whole list before it sends, as the manual allows.
Drawing flows only as they fall due would therefore cost a pass over all of them for each host. They are drawn once, and kept small.

| Option | Verdict |
|---|---|
| A stream in place of the file | Not built. It breaks every program that maps or measures its list. |
| A stream of numbers for each sender | Not built. A receiver must still draw all senders', and every digest moves. |
| A sparse file that the worker fills | Not built. A guest cannot be made to fault in a hole without `userfaultfd`, which containers often forbid. |
| Packed flows, from which the worker makes the rows that are read | Chosen |

## What was built

- **Packed pieces.** 64 flows of a host share a head, and each field gets only the bits in which they differ: 7 bytes an end for flows of one size. Any flow can still be read by itself. The file is checked at each checkpoint, as the lists' files were.
- **A list keeps the hash of its bytes as its name.** That costs one more pass of formatting. In return a restore, a shift and `replay` need nothing new, and the list can become a real file at any moment.
- **A mapping is `PROT_NONE` with a few windows.** Only a guest's own fault drops a window, so memory that the runtime has checked stays. Anything unusual has the worker write the file.
- Lists stay real files up to half a gigabyte in all, so the reference runs as before.

`SLOWLIGHT_TEST_WITHOUT=list_files` has every list made as it is read.

## Windows

32 hosts played 800,000 flows of 100 bytes on one core, with lists of 2.4 MB. That is the worst case, since a player searches its list by halving for each flow. The machine was busy, and one build's runs differed by up to 1.8 times.

| Windows | Seconds with them | With files, side by side |
|---|---|---|
| Single pages that double while a guest reads on, all dropped at 192 kB | 13.4, 9.8 | 10.1, 8.1 |
| 24 pages and 3 blocks of 32 kB, the oldest dropped; a second fault in a block shows it all | 15.0, 18.5, 11.1 | 14.5, 17.8, 10.3 |

The second row is CPU time, with both runs sharing one core, which evens out the noise: 3 to 8% more. I had guessed 6% for the first. But a search touches each page first as some midpoint, never in order, so nothing doubled, and each drop cost the whole path again.

## The first commit

`bench/many_flows.py 100`, on 32 cores beside a load of about 37: 10.8 s, 1.44 GB of disk, and 0.04 GB at the coordinator.
By a profile of a second run it is 130 core-seconds: 42 for 16 threads that each draw all flows, 33 to format the rows twice, and 55 in the guests, which check every row.
Beside a load of 70 it took 18.9 s. It was not timed on an idle machine. With 20 million flows on three busy cores the first version took 13.7 s against 10.0 with files: the gain is in disk, not in time.

Logarithms are now worked out 64 ahead, to the same bits, and whoever wants all flows takes a thousand at a turn. Neither was timed by itself.

## The coordinator

Its percentiles copied the slowdowns into a vector that doubled, from a mapping whose pages stayed. It now reserves 8 bytes a flow, and lets the pages go.
With 72 million flows, none of which was played, it held 0.67 GB at most. A run that plays 100 million to their end was not measured.

**Workers still do not make the rows, and a segment still needs its model's rules.** A flow that never finishes has no record, and a job's ideal times follow chains through all workers, so the coordinator would walk all flows anyway.

## What a long run holds

Memory does not grow with the number of flows. A worker packs its hosts' flows into its state folder, at about 8 bytes for each end of a flow. Where all the hosts' `{flows}`
would take over half a gigabyte, they are no files: a worker makes the rows that a program reads. A program may still map its list, and then holds at most 192 kB of it.
It gets a real file only if it changes the mapping's protection, passes it to a call, or reads it many times over in no order. The bundled
transports, but for `minimal`, map their list and hold only the flows that are under way or next, and a few bits for each other. The coordinator holds 8
bytes for each flow from the oldest unfinished one on, or 32 where flows wait, up to two iterations of a collective that has several, and at the end reads back 8 for each measured flow.

A worker makes only its own hosts' flows of a collective, but draws all of a pattern with a `load`.
A `file` is the exception: the coordinator holds all of it, and sends each worker the flows of its own hosts. A worker keeps
those in its state folder, and asks again only if it gets other hosts.
