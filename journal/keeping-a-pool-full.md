# Keeping a pool of machines full

**Problem.** A sweep dealt its runs out in the order given, one to a machine, to whichever worker was free. In a trial on a lab's
pool, one full disk aborted 17 of 20 runs, because the unfit machine is always the free one. One slow machine stretched 38 s to 227,
one that was off stopped the start, and a continued sweep replayed from zero. Three users' sweeps took 1.6 times as long as in turn.

The choices are now made by a scheduler without I/O (`src/cluster/schedule/`). The first figures are from its simulation
(`tests/cluster/scheduler_test.cpp`), where a start costs 0.2 s and a move 2 s. Only the options with numbers were built.

| Simulated | Result |
|---|---|
| 500 runs of 2 to 31 s on 64 one-core machines | 97.7% busy |
| 60 runs on 16, of which one is off, one dies, one fills its disk and one has a tenth of the speed | See below |

## On separate machines

500 runs of 2.5 to 25 s on 64 one-core machines, with the coordinator on two cores. Machines differed between the tries.

| | Launch to exit | Report | Computing | In epochs |
|---|---|---|---|---|
| As first built | 131.4 s | 16.7 s | 81.6% | 82.8% |
| Each run is read for the report as it ends | 124.0 s | 3.3 s | 88.6% | 90.3% |
| That reader gives way, and a worker is freed before its run's last results are written | 124.1 s | 4.7 s | 89.3% | 91.0% |

The simulation had promised 97.7%, and knew nothing of the report, which audited 500 runs while the pool stood idle. Reading them early
lengthened a run's start from 0.24 to 0.36 s on the busy coordinator; at a low priority it is 0.25 s, but more is left for the end. What remains
of the last try is the report (4.7 s, for 13 million flows), the starts (2 s), what lies between epochs (2.2 s), and the launch and the tail (4 s).

## The slow machine

Against what the machines that remain would need:

| | Ratio |
|---|---|
| No moves | 3.60 |
| Move once the queue is empty | 1.22 |
| **Also ahead of the queue, if five times slower than usual, at the last moment from which it can end with the rest** | 1.03 |

Longest-first hands the slow machine one of the longest runs. When the queue is empty, the rest of that run is all that is left to wait for.

Pace is virtual time for each wall second and thread, weighted by hosts and load. The weights miss what a variant costs, so a heavy run
looks like a slow machine. That is why a run moves at most twice, and why only a factor of five may go ahead of the queue: a run that
has moved keeps its old worker until it ends. Racing a copy would need no guess, but would need a second output folder and a way to
swap the two. A move is the coordinator's ordinary restart from a checkpoint.

Real faults found three more mistakes:

- A run that recovered onto the slow machine was not measured while it replayed, which took 52 s of a 74 s sweep. Pace now follows the
  time reached, not the time committed, and a replaying run leaves at once, since its epochs cannot be cut short.
- A reading that spanned a move was held against the new machine, and the run moved again.
- The usual pace was the median of all readings. Once the quick runs had ended, the slow one's became the usual. Each run now has one.

A first benchmark slowed its machine with a process of higher priority. The kernel weighs sessions, which probably left it half its speed, and GNU parallel
won, 35 s to 39. With so mild a fault there is nothing to gain from moving, and a pause costs us the failure timeout and a replay. At a true tenth, the sweep takes 30 s and GNU parallel 95.

## Whose fault is a failure?

One refusal cannot tell a full disk from a run that fits nowhere. Barring the machine for good would let one such run bar the whole
pool. So a run never returns to a machine that refused it, only its first two refusals bar the machine for others, and a bar
lapses, or is lifted when the run is given up.

**Wrong guess.** We first gave a run up once it had been refused and all other machines were barred, so that a pool of unfit machines
would not try every run on every machine. In 2 of 300 seeds a sound run was lost: a hopeless one had barred the only sound machine.
Barred machines are now every run's last resort.

## Several runs on a machine

A worker counts its memory and processor time by process, and a run that exhausts the one takes it down. So a machine's first
worker starts more on request, and not more sessions inside itself. That also serves workers that were started by hand. A run's
threads are chosen when it is seated, so the last runs get more.

## Memory

An estimate from the hosts alone would put eight runs of 3 GB on a machine of 4. What a program takes can only be measured.

| Option | Verdict |
|---|---|
| React to kills alone | The kernel may kill anyone's process, and with swap nothing dies and all crawls |
| A run of unknown size claims the whole machine | It would wait an hour for another sweep's one small run |
| **It claims 55% until its first epoch ends** | Two unknown runs never meet, nor one beside a large one. It costs a sweep one second. |

Claims then follow the measurements, and a run whose claim cannot grow goes back in the queue. A kill may come before any measurement, and cannot
be told from a power cut. So every recovery multiplies the claim by four, which costs a small run nothing, and a run gets a machine to itself before it is given up.
The measurement itself was wrong at first: four hosts stood for all, and 2 GB in one host of sixteen read as 8.

## Slurm

A sweep could submit a job for each run, but would then pay the queue for each, and lose its checkpoints' copies and its moves. Instead every job runs the same script.
A lock on the shared file system picks the coordinator, and all workers follow a file that names it. Job arrays, later submissions and
take-overs are then one case.

## Partial results

Counting every finished flow favours the fast ones, and counting the unfinished as infinite makes the tail infinite at any instant. The
partial table takes the flows up to the oldest unfinished one, as `flows.csv` does. It lags, and a flow without an end stops it. The report reads some
tables twice, so it works on a copy of a running run's, cut at the last whole row.

## Claims among users

| Option | Verdict |
|---|---|
| Locked files in a folder that all may write | Someone owns the folder, `/tmp` may be private or full, and dead files stay |
| Locks on `/sys`, as threads claim cores | They hold no amount of memory and no name |
| **The names of abstract Unix sockets** | All can list them, and they end with the process. They are seen in one network namespace only |

There is no lock around looking and claiming, since a stopped process could hold it. A worker claims, looks again, and withdraws if the
machine is overbooked. A run on several machines starts only when it has all its claims, and gives them all up if one is refused, so
two sweeps never wait for each other. There is no fairness: a sweep keeps a machine until it has nothing more for it.

## Measured with model 2

The runs are `examples/first.yaml` with ten durations, which took 2.5 to 25 s on one core. Times are from launch to exit, with the report.
Separate machines were virtual ones with one AMD EPYC core, some at half the speed of others, and a round trip of 2 to 3 ms. The
coordinator had two cores, and the workers were started by hand. Each figure is from one try. Digests were compared with an undisturbed sweep's.

| Case | Result |
|---|---|
| 500 runs on 64 machines | 124 s. The machines were in runs' epochs for 91% of it, and computing for 89%. |
| The same, against one machine's 254 runs an hour | 14,500 an hour: 57 times as many |
| 80 runs on 16: one at a tenth of the speed, and after 15 s a power cut, a pause of 30 s and a full disk | 97 s, against 98 s on 13 sound machines |
| Three users' sweeps of 20 runs, on 8 machines | 62 s at once, and 66 s in turn |
| Two users' runs of 4.5 GB each, on a machine with two cores and 8 GB, without checkpoints | They took turns, and none was killed |
| 20 runs of 0.7 to 7 s in 7 namespaces of one machine, with the same four faults | 30 s, against 95 s for GNU parallel with `--retries`, and 16 s undisturbed |

```sh
bench/pool.py busy --seeds 50 -o out64 -- --listen 0.0.0.0:7000 --workers 64
bench/pool.py busy --seeds 8 -o out16 --expect out64 -- --listen 0.0.0.0:7000 --workers 16
bench/pool.py users --shortest-ms 50 -o users3 -- --listen 0.0.0.0:701{user} --workers 8
bench/pool.py users --users 2 --megabytes 4500 -o users2 -- --checkpoint-every 1000s
bench/pool_faults.py
```

The last injects its own faults. For the second they come from outside.
