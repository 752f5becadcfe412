# The verbs front

## The problem

Unmodified verbs programs must drive a NIC that runs in the worker, which cannot reach their memory. Most of them poll, and an awake host is activated every
two bus delays. Figures are CPU seconds of one thread on a busy machine whose speed drifts by half. Ratios come from two runs at once on one core.

## Choices

- **The device poses as version 1 of `hfi1`,** because that provider makes every verb a `write()`. `rxe` and `siw` poll mapped memory, with no call to catch.
- **Accesses to memory are quiet events on one timer that wins every tie.** When a placement is listed depends on horizons, so it may not end a spell of polling or
  take a place in the order of timers.
- **A proof that a loop only waits names the words that it uses.** The host then sleeps through every access but those that touch them. Waking for all
  would cost an activation for each packet.
- **Unmapped pages are copied and kept,** as pinning keeps them. Failing the run was simpler, but registration caches unmap before they deregister.
- **`rdma_cm` sends InfiniBand's own messages,** so tshark decodes them. It repeats after 1 ms, since Linux's 4 s is longer than most runs.

## The player connects without messages

Flows start at 100 µs by default, and many lists start at zero. A handshake would fall inside their times, and add packets and wakes that no packet simulator has.
So a program may choose a queue pair's number, and both ends derive it from the flow. A connection for each flow gives each fresh congestion state, as in those
simulators. Flows that wait cannot have that, because all of a collective's steps are listed at one start and would all need their pairs then.

At first each call to set up cost 10 ns, or about 65 for a connection. By arithmetic, an all-to-all of 1,024 hosts was then not ready at 100 µs, and would lose packets.
Setting up now takes no time, and receives are posted in lists to a shared queue.

## Polling

A polling player's CPU over a sleeping one's, under web search on 128 hosts at 400 Gb/s. No step changed a digest.

| Step | Ratio |
|---|---|
| Empty polls can be skipped, with the back-off that slices have | 3.1 |
| A proof starts six calls after each event, assumes the last one's slopes and so needs one round, and takes its steps from a table with four ways that a process's hosts share | 1.6 |
| No proof in the three real rounds that follow a skip. Half of all proofs had been those. | 1.35 |
| Prefetching that table, which took its lookups from 11% of the samples to 5% | 1.45, within the noise |

Pairs that send 40 MB each have 1.2, and a ring over eight NICs a host 1.1. **Web search on eight NICs a host has 1.5 to 1.8.** Such a host has an event every few
microseconds, and a round over eight queues is 2,500 steps, so few proofs repay their cost.

perftest times the CPU by spinning on `gettimeofday` for 0.22 s, once or twice a run. Microseconds have no slope over one turn of a loop, but do over as many turns as make a whole
one. That took `ib_send_lat` from about 44 million calls a host to one million.

## Untouched pages

Reading an untouched page costs a fault, so the runtime asks `mincore`. That takes a swapped page for an untouched one, so its answer counts only while `sysinfo` shows no
swap in use. A host with eight NICs is nearly always awake and gets its placements packet by packet, and those two calls were then half of a ring's 12 s. Now a region of zeros is
really made read-only when it is registered, and is known to be zeros until its first write fault: 6.3 s. A region that is partly written still asks each time.
