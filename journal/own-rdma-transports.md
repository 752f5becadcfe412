# RDMA transports as laws, and a researcher's own in a sandbox

## One interface

The packet-level hooks made each transport write its own acknowledgements and repeats. `slowlight_law.h` does that once, as a header, so that the compiler folds a law's constant table
into it and a researcher's file gets the same code as a built-in one.

Selective repeat keeps three bits for each packet and no times: about 200 bytes a connection at 100 Gb/s and 14 µs. The price is that a loss without trimming is found some three round trips late,
except [on a single path](bugs/swift-found-losses-late.md).

A scan of 144 runs (four transports, 10 to 800 Gb/s, links of 0.25 to 10 µs; lone flows, loss, shared links, incasts and permutations) found these:

| Seen | Cause | Change |
|---|---|---|
| DCQCN at 10 Gb/s repeated 184 packets and lost none. | Go-back-N's timeout ran from a packet that asked for no acknowledgement. | It runs only while one is due. |
| Its incasts on long links repeated up to 110,000. | The queue outlasted the player's 4 ms. | That default covers 150 round trips. |
| A near NSCC flow at 10 Gb/s took 1.34 times too long. | Its window was hardly more than one acknowledgement's packets. | A small window has each packet acknowledged. |

Under 1% random loss Swift takes up to 17 times longer at 400 Gb/s and 120 µs, since each loss halves it. That is its law. NSCC takes 1.02 to 2.2 times.

DCQCN is not refused without ECN, though NSCC is. It is the default, and a real NIC too then sends at the link's rate.

## Against the published simulators

The figures are in [the manual](../docs/peers.md#rdma-transports). Two differences from htsim were ours:

- A window of 1.2 let two packets fly, and htsim's lets one. Rounding down moved the incast's median from 56.5 to 54.1, against 54.2.
- The first flow of the incast then ended at 23.6, against 38.4. A near flow never saw an empty queue, so it took a long round trip for its least. Taking that from trimmed headers too gave 38.9.

At first HPCC's permutation had a 99th percentile 12% above ns-3's. That run's settings were not kept, so we compared anew, and made one thing equal at a time, on five seeds:

| ns-3 is given | Our median and tail are higher by | Flows within 10% |
|---|---|---|
| Our additive step | 8.0%, 8.4% | 20% |
| And our path for each flow | 6.2%, 8.6% | 73% |
| And the paper's five additive steps before a multiplication, where its script has none | 2.7%, 2.1% | 97% |
| And our sizes on the wire | 0.1%, 0.7% | 98% |

DCQCN's tail under web search was 12% below ns-3's, which carries marks back in acknowledgements that queue with data. With our CNPs at that priority it was 4% below.
NSCC's incast at 800 Gb/s was 16% above htsim's. Equal trimmed sizes changed little, and a buffer that lost no header left 1%.
Its permutation at 10 Gb/s takes 1.4 in both, so that is the law. htsim's flows within a rack take 1.7 there, probably for the reason in the third row above.

Ultra Ethernet's `htsim_swift` aborts, and Broadcom's runs. Its driver had to be taught the flows' sizes. A lone flow took 4.7 times too long, because a copied route loses its count of hops, and so the target its term for them.
It also rounds the window down, for the target and for sending. Mending that moved the figures by 2% at most, so we left it.

From launch to exit, on a busy machine and with the peers' plain optimized builds, htsim took 6 to 8 times our CPU at 1,024 hosts, in runs of which our start is a large part.
ns-3 took 9 to 11 times under web search at 128 hosts.

## The sandbox

[The NIC runs in the worker](rdma-nic.md), where a transport's bug could hang the run, and a global could tie NICs together. The worker is static, and must need no tools.

| Option | Why not, or why |
|---|---|
| A process of its own | A switch between processes for each packet costs more than the packet. |
| An interpreter or a compiler of WebAssembly in the worker | Not tried: the first is slow, and the second large. |
| clang, wasm2c and clang again, where the run starts | Chosen. The worker needs a loader of 60 lines. |

wasm2c's runtime has one counter of depth for all threads, reserves 8 GiB for each memory, and cannot end a loop. So the builder replaces four of its macros and counts steps at each loop's label.
That ties it to wabt 1.0.32, which it checks. Counting steps, and not time, makes a loop fail alike everywhere.

Run side by side on one core, NSCC as a file took 11%, 14% and 28% more CPU than built in, with the check of its build, and gave the same digest. We did not profile that.

gdb cannot read WebAssembly's debugging information through wasm2c, so the run also keeps a plain native build, and `replay --gdb` runs itself under gdb with that.

## hpcc and swift after model 7

The rows of `hpcc` and `swift` are of model 7, and their flows were not kept. Release 0.3.0 and the present laws both played other flows of these kinds, without the peers:

| | Permutation, 2 MB | 64-to-1, 1 MB | 2 ms of web search at 50% |
|---|---|---|---|
| `hpcc` in 0.3.0 | 2.34, 4.45 | 57.4, 64.6 | 1.40, 7.17 |
| `hpcc` | 2.34, 4.48 | 57.4, 64.6 | 1.41, 7.31 |
| `swift` in 0.3.0 | 2.17, 4.16 | 54.6, 55.3 | 1.62, 5.07 |
| `swift` | 2.15, 4.19 | 54.8, 60.8 | 1.63, 5.03 |

One figure has moved by over 2%: the tail of `swift`'s incast, which is now 10% above htsim's. The incast ends when it did. But flows from the receiver's own rack, whose ideal time is shorter, now end with the others and not 15 to 20% earlier.
These runs had 8 pods of 4 racks, the flows of the seeds from 1 on taken together, and a shared buffer: 33 MB with PFC for `hpcc`, and 1 GB for `swift`.
