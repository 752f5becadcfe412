# What the fixes cost

Each bug's page has its own cost. These are the ones that a user will notice.

## Speed

The release 0efd1d1c and f9c7209e ran every case three times, in turn and with no warm-up, by [the manual's method](../docs/performance.md#method). Every run verified.
A ratio is the newer median over the older. **The sitting was noisy:** other tenants took 3, 11 and 6% of the cores' time in the release's rounds, and 3, 8 and 11% in f9c7209e's.

| Case | Wall, s: 0efd1d1c | f9c7209e | Ratio | Core-µs: 0efd1d1c | f9c7209e | Ratio | GB: 0efd1d1c | f9c7209e |
|---|---|---|---|---|---|---|---|---|
| `reference` | 100.5, 105.1, 85.7 | 108.5, 94.6, 102.1 | 1.02 | 4.16, 4.24, 3.82 | 4.40, 4.05, 4.13 | 0.99 | 2.7 | 2.7 |
| `reference-10ms` | 11.6, 25.7, 10.0 | 10.5, 12.7, 10.3 | 0.91 | 4.41, 6.26, 3.90 | 4.17, 4.57, 4.03 | 0.95 | 2.3 | 2.3 |
| `counted-10ms` | 12.0, 43.0, 11.5 | 11.5, 33.9, 12.1 | 1.01 | 4.77, 8.58, 4.55 | 4.51, 7.92, 4.77 | 1.00 | 2.7 | 2.8 |
| `tcp-10ms` | 15.6, 20.7, 32.0 | 14.3, 30.6, 56.4 | 1.48 | 6.39, 7.90, 9.18 | 6.07, 8.88, 11.58 | 1.12 | 6.2 | 6.6 |
| `rpcs` | 8.0, 8.3, 20.0 | 7.5, 8.0, 18.0 | 0.96 | 25.6, 28.3, 48.0 | 24.1, 28.7, 43.5 | 1.01 | 2.2 | 2.2 |
| `daily` | 3.9, 3.6, 5.0 | 3.8, 3.8, 4.2 | 0.97 | 3.05, 2.87, 3.67 | 3.02, 3.03, 3.32 | 0.99 | 0.29 | 0.28 |
| `opaque` | 10.2, 10.0, 13.2 | 10.4, 10.5, 10.7 | 1.03 | 7.70, 7.55, 8.35 | 7.56, 7.93, 7.88 | 1.02 | 5.0 | 5.0 |
| `hpcc-2ms` | 8.8, 6.5, 6.7 | 8.0, 8.1, 6.6 | 1.19 | 14.49, 10.97, 11.60 | 13.10, 13.29, 11.28 | 1.13 | 2.0 | 2.0 |
| `step-256` | 6.3, 5.8, 5.9 | 11.8, 7.1, 6.6 | 1.20 | 4.90, 4.49, 4.61 | 7.08, 5.36, 4.93 | 1.16 | 0.40 | 0.41 |
| `rdma` | 4.7, 4.5, 4.6 | 5.8, 5.1, 7.7 | 1.26 | 0.74, 0.71, 0.72 | 0.91, 0.81, 1.20 | 1.26 | 0.10 | 0.12 |
| `rdma-polling` | 5.0, 5.0, 5.0 | 7.5, 6.3, 8.3 | 1.50 | 0.78, 0.78, 0.79 | 1.18, 0.99, 1.29 | 1.51 | 0.11 | 0.12 |
| `rdma-fresh` | 26.2, 25.5, 25.6 | 56.2, 26.8, 25.6 | 1.05 | 4.14, 4.03, 4.02 | 8.75, 4.22, 4.05 | 1.05 | 3.6 | 3.8 |
| `training-256` | 6.8, 12.1, 6.4 | 10.4, 6.7, 6.1 | 0.99 | 3.41, 5.97, 2.96 | 5.52, 3.22, 3.24 | 0.95 | 0.29 | 0.30 |

**`rdma` and `rdma-polling` were slower in every run**: by the best runs, they take 1.14 and 1.27 times the CPU. The cause was not looked for. In all other cases but `step-256`, the two commits' times overlap.
In an earlier sitting the reference took 81.1, 71.2 and 66.5 s with the release, and 77.9, 69.7 and 71.2 s with f4a886b4. Linux's stack was not timed.

## Availability

- A takeover waits the failure timeout unless every worker votes.
- A coordinator exits only once its standbys hold the results, and waits one more timeout for a silent one. A slow standby slows the run, where it was dropped.
- Whoever knows a run's random id can end a standby that has neither coordinator nor majority.
- A run that no remaining machine can bear aborts after `--join-timeout`, and not after seconds.
- A worker needs two descriptors for each other worker.
- One computation of over ten real minutes needs a higher `host.watchdog`.
- `resume` on another machine stops at a system file that the run has not stored.

## Virtual time

- On several free cores, a long computation beside a running thread takes longer: 270 µs for 18 in one test.
- A revoking RDMA verb takes two `pcie_delay`s.

## Formats

- Committed records keep format 1. Waiting queues have a new kind of record, and earlier ones are restated when read.
- `job_flows.csv` has `told_ns`. Hosts may have `wait_ends.csv`, and with several programs `carried.by.N` and `counters.by.N`.
- The headers of own RDMA transports have changed, so each is built once more.
- The wire has new messages. Machines of one run have one build, as before.

## Model 9

Times are of single runs on a busy machine.

- A launch reads every file that it notes, whatever its size. It appends 8 bytes to `/var/tmp/slowlight-UID.launches`.
- Atomic counters on several counted cores run 5 to 8 times slower. With 128 racks and flapping links, a run took 1.7 s of CPU for 0.7.
- The last workers that leave wait for one reading of the stored files.
- New in the formats: `committed/files/hashes-*`, leads and spans in a trace's stored waits, the exact list's `timing`, and `run,BYTES` in `carried.csv`.

## Model 10

- With one state folder, a page that outlasts a checkpoint is on disk twice. A run that fails waits for one reading of `committed/`.
- A launch makes up to about 10,000 more `lstat` calls, hashes 128 MiB of software for a standby, and starts an RDMA transport once for each NIC.
- A takeover waits `--join-timeout` if no worker has a damaged private text. A local sweep keeps the state of an unfinished run that was moved away.
- A contended lock that backs off runs in single steps on counted cores: twelve such programs took 14 s for 2, on a busy machine.
- Some ambiguous uses of `/NAME` beside a shown `../NAME`, which 0.3.0 served, stop the run by name.
- New in the formats: `rdma_defaults` in `experiment.yaml`, which earlier releases refuse; the status `damaged` in `sweep.csv`; three fields of `nic_connection`.
