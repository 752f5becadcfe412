# What the fixes of model 8 cost

Each bug's page has its own cost. These are the ones that a user will notice.

## Speed

`bench/run.py CASE` ran three times for each commit, in turn, on an otherwise idle virtual machine with 32 cores of an AMD EPYC. Every run verified.
The figures are wall seconds, then the median of core-µs a packet. The differences are within the noise.

| Case | 0efd1d1c | f4a886b4 |
|---|---|---|
| `reference` | 81.1, 71.2, 66.5; 3.24 | 77.9, 69.7, 71.2; 3.23 |
| `tcp-10ms` | 14.0, 12.9, 12.4; 5.56 | 13.6, 12.5, 12.2; 5.35 |
| `training-256` | 5.7, 5.2, 5.3; 2.32 | 5.7, 5.6, 5.6; 2.38 |

Counted CPUs, spinning threads and Linux's stack were not timed.

## Availability

- A takeover waits the failure timeout unless every worker votes.
- A coordinator exits only once its standbys hold the results, and waits one more timeout for a silent one. A slow standby slows the run, where it was dropped.
- Whoever knows a run's random id can end a standby that has neither coordinator nor majority.
- A run that no remaining machine can bear aborts after `--join-timeout`, and not after seconds.
- A worker needs two descriptors for each other worker. A launch hashes up to 64 MiB below each shown folder.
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

- A launch reads every file that it notes, whatever its size, and says nothing meanwhile. It appends 8 bytes to `/var/tmp/slowlight-UID.launches`.
- Atomic counters on several counted cores run 5 to 8 times slower. With 128 racks and flapping links, a run took 1.7 s of CPU for 0.7.
- The last workers that leave wait for one reading of the stored files.
- New in the formats: `committed/files/hashes-*`, leads and spans in a trace's stored waits, the exact list's `timing`, and `run,BYTES` in `carried.csv`.
