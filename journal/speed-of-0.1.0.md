# The speed of 0.1.0, run by run

These figures are of commit e2f4857, by `bench/run.py`; later ones are in [docs/performance.md](../docs/performance.md). Wall time is from launch
to exit, without `verify`, and memory is in GB, as `bench/memory.py` counts it. The machines were KVM guests with 32 virtual cores of an AMD EPYC:
**A** of family 25 and **B** of family 26. Runs are with seed 7 on A unless it says otherwise; tuning used seed 1. How the speed was won is in [host-path.md](host-path.md),
[threads.md](threads.md) and [memory.md](memory.md).

## Against the targets

| What | Target | Measured | |
|---|---|---|---|
| Reference, CPU | 5.5 core-µs | A: 5.41, 5.56, 5.50. B: 4.92 | on the line on A, met on B |
| Reference, wall | 120 s | A: 119.2, 122.5, 120.7 s. B: 112.2, and 105.9 with seed 11 | **missed** by 1% on A, met on B |
| Opaque | 9 core-µs | 7.74 | met |
| Daily, on 16 cores | 60 s | 23.6, 21.6, 21.9 s | met |
| Threads, 1 core to 32 | 22× | 21.2× for `reference-10ms` (301.2 s, and the median of 14.2); 10.7× for a 2 ms cut | **missed** |
| Fabric alone, 4,096 hosts | 50 ns a hop | 47.1, 46.0, 50.5 | met in two runs of three |
| Fabric alone, 32,768 hosts | 1.5× that | 67.0, 65.2, 65.8 ns, or 1.30–1.42× | met |
| Memory, reference | 5 GB | 2.2 GB for 10 ms, 2.6 for 100 ms, and 3.05 for 1 s (B) | met |
| | flat over time | It rises by 0.4 GB from 100 ms to 1 s, and is level over the last 150 ms | **nearly** |
| `verify` and `report` | each a tenth of the run | 1.9 and 5.6 s after 105.9 s (B, seed 11) | met |
| TCP flow player | no slower than the bundled transport | 11.2 against 5.8 core-µs | **missed** |
| Shared buffer with PFC | 1.3× the plain switch | On B, `reference-10ms`: 18.2, 18.4, 17.7 s and 6.81, 6.90, 6.74 core-µs, alternating with 13.7, 13.5, 18.5 s and 5.25, 5.18, 6.87 | **missed** narrowly: medians of 1.33× and 1.30× |

The last row sets `switch.shared_buffer` to `{size: 32MB, alpha: 0.125}` and `switch.pfc` to `{priorities: all}`. Such a switch was
one element, and got neither of the engine's short cuts. `verify` then took 3.8 to 4.8 s in place of 0.3.

The fabric's figures are from `fabric_bench --duration-us 400` and `fabric_bench --pods 32 --side 32 --duration-us 140`, on
one thread.

## The cases

Each has 4,096 hosts, which take 0.4 to 1.2 s to set up. Those marked * ran beside other load.

| Case | What | Wall, s | Core-µs | Memory |
|---|---|---|---|---|
| `reference` | 100 ms of web search at 50% load | 120.7 | 5.50 | 2.6 |
| `opaque` | The same with fresh payloads | 167.0 | 7.74 | 6.1 |
| `reference-1s` * | Ten times the reference, on B; 5.9 s of set-up | 1,248 | 4.69 | 3.05 |
| `reference-10ms` | A tenth of the reference | 14.2 | 5.80 | 2.2 |
| | That on one core | 301.2 | 4.21 | 2.0 |
| `shared-10ms` | That on 32, with `host.per_process: 16` | 12.1 | 4.72 | 1.9 |
| `tcp-10ms` | That over TCP | 25.8 | 11.18 | 9.8 |
| `usrsctp` * | 2 ms played by Debian's usrsctp, with seed 11 | 22.2 | 38.6 | 11.7 |
| `hadoop` * | 5 ms of smaller flows at 70% load | 14.2 | 6.92 | 2.2 |
| `threads-32` | 2 ms of the reference | 5.5 | 8.22 | 1.6 |
| `threads-1` | That on one core | 59.1 | 4.40 | 1.7 |
| `rpcs` * | 5 ms of 100-byte flows, so a packet is a whole flow | 9.5 | 33.6 | 1.8 |
| `idle` * | A second at 0.05% load | 18.8 | 13.8 | 1.6 |
| `incast` * | One 64-to-1 incast; nearly all of its cost is starting and stopping the hosts | 1.2 | 281 | 1.3 |

The reference resends its buffers over UDP, and such a payload is stored once. That saves about a tenth of its CPU and much of
its memory. Fresh payloads and TCP get none of that. With seed 7 usrsctp never resends some lost chunks, and one flow stays unfinished.

On B, a sweep of eight small runs took 6.0 s, against 13.5 s in turn:
`bench/sweep.py examples/fattree-320.yaml --set traffic.duration=5ms --set traffic.measure.from=0s`.

## Where the time went

`perf record` of the reference's first 3 ms, on B:

| Share | Part |
|---|---|
| 39% | The kernel, mostly waking and switching processes, and the first instructions after it |
| 21% | The fabric, the engine and the rest of the worker |
| 18% | The runtime: calls, sockets and the NIC |
| 12% | Comparing and copying payloads, with the hash |
| 10% | The bundled transport itself |

**CPU.** A neighbour in the rack can reach a host in 4 µs, so a busy host must be woken that often, for about six data
packets. Changing process costs about 6 µs even when nothing else is done, and no other mechanism was cheaper. With over a
hundred hosts to a core, each also wakes with cold caches and an empty TLB, which costs as much as its work. `host.per_process`
removes the first cost but not the second, and gives up isolation. See `journal/host-path.md`.

**Threads.** About 30.5 of the 32 cores are busy under full load, but they share caches and memory: 32 unrelated runs of 128
hosts are 1.8 times slower side by side than one is alone. Set-up and the drain, in which few hosts have work, spread badly, and
they are over half of a 2 ms cut. See `journal/threads.md`.

**TCP** changes process 0.24 times for each packet, against 0.16 to 0.19, its state is colder, and it keeps a copy of each segment
until that is acknowledged. See `journal/tcp.md`.

**Memory.** After a second, the worker has 1.05 GB, the hosts' blocks 0.77, their processes 0.56, the kernel 0.53 and the
coordinator 0.10. The first two account for nearly all of the rise. See `journal/memory.md`.

## Against the baseline

The baseline is commit 3037dbd, tagged `baseline`. These runs alternated, and both commits gave the same digests.

| Case | Commit | Wall, s | Core-µs | Memory |
|---|---|---|---|---|
| `reference-10ms` | baseline | 75.2, 64.0, 65.6 | 13.69, 13.43, 13.58 | 6.1, 6.0, 6.0 |
| | now | 14.9, 13.4, 14.2 | 5.93, 5.46, 5.80 | 2.2, 2.2, 2.2 |
| `daily` | baseline | 27.4, 27.1, 27.3 | 4.03, 3.97, 3.95 | 0.5, 0.5, 0.5 |
| | now | 23.6, 21.6, 21.9 | 3.81, 3.56, 3.53 | 0.3, 0.3, 0.3 |

The baseline's whole reference was run once, with seed 1, on another A: 444 s and 11.2 core-µs.

## What else showed

- **Other tenants matter.** On an A whose cores were being taken from it, `reference-10ms` took 21.3 s and 7.12 core-µs in place of 14.2 and 5.80.
  `usrsctp`, `hadoop`, `polling`, `rpcs`, `idle` and `incast` ran on that machine. `reference-1s` ran partly beside other jobs.
- **`usrsctp` was timed with seed 11.** With seed 7 it failed the benchmark's check, because one flow of 61,232 did not finish. Its sender received
  the reports of five lost chunks, but the library never sent them again.
- **`polling`** took 11.5 s, 18.8 core-µs and 2.1 GB for 2 ms of the reference with guests that never sleep. Fruitless calls then backed off by
  default, so that is no figure for [exact polling](exact-polling.md).
- **Recovery on eight two-core machines.** A kill cost 32 s, and a second kill followed by a power cut 77 s. With `--checkpoint-every 15s` those
  three faults cost 6, 18 and 18 s.

## 0.1.0 beside ddabea5

That commit had [shared processes by default](packs-for-all.md), and none of the work in [packet-cost.md](packet-cost.md) or [starting-hosts.md](starting-hosts.md).
It alternated with 52e69f3 on an A, with default options, 0.1.0's guests and seed 60611. Here wall time includes `verify`, and core-µs and memory are the whole machine's.
Other tenants kept the virtual cores waiting for 4 to 8% of the time, and equal runs differed by up to 1.9 times, so all rows but the first are rough.
A gain is 0.1.0's wall time over that of the run which followed it.

| Case | Wall, s: 0.1.0 | ddabea5 | Core-µs: 0.1.0 | ddabea5 | Most GB: 0.1.0 | ddabea5 | Gain | Target |
|---|---|---|---|---|---|---|---|---|
| `reference`: 100 ms, 652 million packets | 148.6, 134.2, 135.0 | 115.8, 97.3, 101.6 | 5.47, 5.24, 5.41 | 4.12, 4.00, 3.81 | 2.5 | 2.5 | 1.28, 1.38, 1.33 | 1.8× and 3 core-µs: **missed** |
| 5 ms of that | 10.8, 8.6 | 8.9, 8.7 | 6.3, 5.9 | 5.1, 4.8 | 1.8 | 2.0 | 1.22, 0.99 | |
| 5 ms with a shared buffer and PFC | 15.9, 14.1 | 11.8, 11.5 | 7.7, 7.6 | 6.0, 6.1 | 1.9 | 1.9 | 1.35, 1.23 | 1.2× the row above: **missed**, at 1.33 and 1.31 |
| Its `verify` alone | 3.56, 2.69 | 0.09, 0.09 | | | | | | As quick as the plain switch's 0.17 s: met |
| `opaque`, 5 ms: fresh payloads | 14.1, 11.1 | 13.0, 10.0 | 8.6, 8.2 | 7.4, 7.1 | 4.9 | 4.7 | 1.08, 1.11 | 1.6×: **missed** |
| `tcp-10ms`: the TCP flow player | 30.2, 25.7 | 24.2, 18.5 | 10.6, 9.9 | 7.4, 6.9 | 8.9 | 4.4 | 1.25, 1.39 | 1.8×: **missed**. Under 5 GB: met |
| `rpcs`: 100-byte flows | 10.3, 9.3 | 8.9 | 31.6, 30.1 | 24.3 | 1.9 | 1.9 | 1.16 | 2.5×: **missed** |
| `incast`: mostly starting and ending the hosts | 1.18, 1.18 | 1.13, 1.10 | 329, 336 | 310, 281 | 1.0 | 0.9 | 1.04, 1.07 | 2.5×, and 0.4 s to start and end: **missed** |
| `daily`, 20 ms: 320 hosts, MTU 1,500, on all cores | 10.5, 5.6 | 6.9 | 6.7, 5.6 | 6.0 | 0.3 | 0.2 | 1.54, but slower than 0.1.0's second run | 1.6×: **missed** |

The PFC row has the settings of `pfc-10ms`. `verify` takes 1.1 to 1.9 s of the reference's time. Of `rpcs` it takes 1.6 s, against 0.1.0's 0.9 to 1.0.
