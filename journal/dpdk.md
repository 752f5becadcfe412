# DPDK

DPDK stopped at a missing `/sys/module`. It first ran through its `af_packet` driver, which needs `--vdev` and has no RSS and no offloads. So TAS ran only with three features off, and programs that pass no
options found no port. All figures are from four cores of a busy machine.

## A card that DPDK finds

| Option | For | Against |
|---|---|---|
| A driver of ours in DPDK's plug-in folder | No faults, and any design of ring | Debian ships no headers for drivers. It would fit one version of DPDK, and no program that is linked statically. |
| virtio-net | Small | Its driver has no offload of IPv4's checksum, which TAS asks for |
| Intel's 82599 | Most old code knows it | Hundreds of registers, some of which change when read. It says 10 Gb/s, and filters that we lack would be accepted in silence. |
| **Intel's Adaptive Virtual Function** | Set up by messages, so what we lack is refused. No read has an effect. It states its speed, key and table. | The driver sleeps 1 ms in each control call |

Only the last was built, and the others were judged from their drivers or from memory. It is `netstack/vf`, which does no I/O, behind VFIO in `runtime/vfio`.

**Registers** are a read-only mapping, and a store's fault is the doorbell. So the translator knows nothing of devices, and other programs pay nothing. A driver stores once for each burst, and for each 32
buffers that it gives back.

**DMA** reaches only shared memory, which lies in the host's block. So an arrival is written by whichever process has the turn, and checkpoints needed no change. Private memory would need the log of stores
that RDMA's registered memory has, and DPDK allocates none.

**Counters** were first answered at once. `dpdk-testpmd` then told of 74,041 frames where the run had 74,527, since it asks just after its last burst, with 486 still in the ring. A real function's counters are
read later, by another driver. Ours are read after 900 µs, within the driver's own sleep. Counting at the doorbell would hide a ring that a pause holds.

### What it ran

| Program | Result |
|---|---|
| `dpdk-testpmd`, with no `--vdev` | 98.4 Gb/s across pods by the receiver's clock, and both ends' counts equal the run's |
| The same, as a primary process with `dpdk-proc-info` beside it; stopped, given another MTU and started again | Ran |
| TAS (d3926ba) on 64 hosts of four counted cores, with two fast cores, interrupts, checksums and scaling on | 32 clients each had 50 requests of 3,000 bytes echoed right, with one digest on one worker, on three, and after a kill. On two hosts a request across pods took 30 µs. |

TAS's sources were unchanged. It was linked statically, with a header of 12 renamed macros and a stand-in for KNI, which Debian no longer ships. Eight hosts had its default 1 GiB, and the others 128 MiB,
since TAS fills its memory and the machine was shared. It was told to sleep after 200 µs without work, and used a constant rate.

**TAS is dear.** That run took 475 core-seconds. With its default of 10 ms of polling, two hosts ran 2,800 times slower than real time. TAS and its application are two processes that spin on shared memory,
and 28% of the time was the kernel's. Probably [each access in order](one-order-of-memory.md) changes the real process, but that was not profiled.

Runs that use none of this kept their digests. Their CPU time, in 12 pairs on a busy machine, had a median ratio of 1.06 with sockets (0.81 to 1.45) and 1.01 with RDMA. In five profiles of the first, the
runtime took 1.50 to 1.66 times what the guests' code did, against 1.53 to 1.70 before.

## Ownership is stated

The first version took a packet socket with both rings for a card. That guess changed virtual time, since it took the NIC from the stack and spared the packets their costs. Now `host.nic_owner` says so, and
without it a transmit ring is refused.

## The rings stand for a card

A researcher who runs DPDK wants a card's behaviour, and `af_packet` is only the way in. So such a host's rings depart from Linux on purpose.
The left column was rejected by reasoning, and not built.

| Linux | Here | Why |
|---|---|---|
| The stack gets each packet too | It gets none | It would answer a program's TCP with resets, and its UDP with ICMP errors |
| Frames without room wait for the next call | They leave by themselves | The driver has counted them as sent, and may never call again |
| Each packet costs the kernel's work | Only the call is charged | `packet_cost` alone would hold a core to 8 Gb/s of 1,500-byte frames |
| The driver's fanout joins fragments | They stay apart | A card does not join them |

On any other host a receive ring, as libpcap's, is filled by a timer just after the delivery, when the packet already counts as delivered. A queue is filled at once, so a full ring is a drop in the run's accounts.

`dpdk-testpmd` sent 33,408 frames across pods, and its peer counted as many, at 98.44 Gb/s by its own clock. A first try sent 704: `start` spends 20 ms emptying the receive queues, so `stop` was already waiting.

## Huge pages are a setting, and a pool

Showing them on every host would change `/proc/mounts` and the path of each library that tries `MAP_HUGETLB` first, and so move results. `/sys/module` is on every host, as an empty folder.

At first their files counted toward a host's 1 GiB of files, and TAS, which fills 1 GiB at its start, got SIGBUS. Now a file takes its size from a pool when it grows. Charging at the first touch was
rejected: DPDK touches one byte of a page, and would have been told of free pages that it could not have. Anonymous `MAP_HUGETLB` memory is not counted.

## DPDK's loops were not skipped

The driver adds to its counters in every round, if only zero, and DPDK's heap is a shared mapping. The proof refused any write to one, since the word might have a second address.
It now counts the host's mappings of that word. On 32 hosts, with 20 idle ms and 2 ms of load, that alone took `transport-dpdk` from 9.0 to 2.8 core-seconds, and from 5.6 to 2.7 with a counted CPU, with the same digests.

An idle `dpdk-testpmd --stats-period=1`, whose main thread spins beside the worker, now takes 1.8 core-seconds for 2 s, with its start-up.

## The bundled transport

The figures from here on are of f92a4793, through packet rings.

`guests/dpdk/ports.cpp` replaces `Ports` at link time. DPDK is linked statically, since its shared libraries load every installed driver.
It was to play 2 ms of the reference in under 16 GB, at no more than three times the CPU of its socket form. These are alternating runs on all 4,096 hosts, with the traffic from 120 ms on:

| CPU | Sockets: core-seconds | DPDK: core-seconds | Ratio | DPDK: memory |
|---|---|---|---|---|
| Free, as in the reference | 43, 51, 40 | 213, 239, 160 | 5.0, 4.7, 4.0 | 14.2 GB |
| Counted | 110, 99, 147 | 126, 158, 205 | 1.1, 1.6, 1.4 | 14.1 GB |

**The target for memory is met, and that for CPU is missed.** The second row flatters DPDK, since counted sockets fall behind and need 53 ms to finish the flows, against 9.

### What each change gained

These are three rounds on 128 hosts, each with all rows side by side on the same cores. The sockets took 1.0, 1.0 and 1.5 core-seconds. The last three rows have one guest binary, so only the last two are gains of the emulator's.

| Added | Core-seconds, sorted | MB a host |
|---|---|---|
| Nothing | 9.1, 9.2, 13.2 | 5.3 |
| `--base-virtaddr`. DPDK's heap at 4 GiB gave each host a process of its own. | 7.4, 8.0, 9.0 | 5.0 |
| Rings of 128 frames for 256 | 7.0, 9.7, 10.2 | 3.9 |
| One copy less on receiving, shared tails on sending, no checksum to fill in, and a quicker search of the built-in files | 5.9, 6.3, 6.5 | 3.6 |
| Proofs that begin earlier in a wait, which were not kept | 4.4, 5.9, 7.3 | 3.6 |

By profiles before and after the fourth row, the ring's part of it is about 1.1 core-seconds and the search's 0.5. DPDK's start looks for 5,000 missing files in `/sys`.
Rings of 64 frames need 11.9 GB, but on 128 counted hosts they dropped 748 packets, where 128 frames dropped 252 and 256 none. With a free CPU none drops any.

### The floor

A trial build slept in `ppoll` on the driver's socket and never polled, with rings of 64 frames. That is what a proof would give that cost nothing and skipped every round.
Beside the runs above it took 173, 145 and 106 core-seconds, which is **4.0, 2.8 and 2.7 times the sockets with no polling at all**.
With 1 µs of traffic, starting and ending DPDK took 57 core-seconds in one run, where the sockets took 4. The driver and the back end also copy each packet four times.

So the target leaves at most 14 core-seconds for polling, and polling took 40 to 94. Nine waits in ten last about 32 rounds, which is the time between two packets, and a proof by single steps costs more than those.
Two ways on were not taken:

- **Keeping the trial build.** Researchers' DPDK programs poll, so its cost would tell them nothing.
- **Reusing a proof without steps.** The deadline and the frame's address differ in every wait, so that needs a symbolic form of the round. It could at best approach the floor.

## dcPIM

dcPIM's DPDK implementation (Terabit-Ethernet/dcPIM at f468d41) ran with its sources unchanged, on four hosts of five counted cores at 10 Gb/s.
In a run of 2.2 s it finished 873 flows of 161 MB, with no drop, and reported a mean slowdown of 2.0. It needed:

- **A header of 13 renamings,** given to the compiler with `-include`, since it was written for DPDK 18.11.
- **Its file of addresses for each host,** which its own script writes on a testbed.
- **`--vdev=net_null0` before the real port,** since it drives only port 1, and `host.huge_pages`, of which it was given 512.

Its headers travel under TCP's protocol number, and reading that led to [a bug of ours](bugs/ring-frames-got-checksums.md).
It spins for 2 s before its first flow. Three threads on each host read the counter in every round, with floating point, so nothing is skipped, and the run took 325 s on four cores.

`dpdk-testpmd` showed that `--legacy-mem` got SIGBUS: it never sets its files' sizes, since hugetlbfs grows a file that is mapped for writing. Now ours does too.

## Ultra Ethernet's reference provider

It (ultraethernet/uet-ref-prov at e1bd05f) needed no further change of the emulator. It was built by its own Makefile, with the libfabric headers that it carries and Debian's library, and run with `UET_IFNAME=eth0`.
It uses a plain packet socket, and finds its next hop with `ip route get`, `ping` and `SIOCGARP`.

Between two pods, all 13 of its tests completed with `UET_PDS=pds`. So did `tag` with stop-and-go delivery, and `rma` with RUDI, with a counted CPU, and with 1% loss on a link. Most runs had a `call_cost` of 500 ns.

- At the default cost, `rma` took 39 s for 3 s, nearly all in a loop of `poll` while the peer slept. Such loops are not skipped.
- Its `ip neigh del` is refused, which it ignores.
- The host's stack sees its packets too, and answers some with "protocol unreachable". The provider prints a warning for each.
- Trimming was not tried.
