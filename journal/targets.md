# Targets

Of models 11 to 13. Earlier ones are in the pages on [abcc1e7c](targets-of-model-10.md) and [0efd1d1c](targets-of-model-7.md).

## No known wrong answer

| Target | Result |
|---|---|
| A path means what it says | [Met](paths-mean-what-they-say.md). Drawn paths give what they do on Linux beside such a link. |
| The host resolves waits | [Met](resolving-waits.md). Independent interpreters reproduce every start under loss. A job's output folder is 14 to 15% larger, since both ends report. |
| One ideal for a network | Met: equal on drawn networks under four routings and all players. The release differs on five of six. |
| Memory has one order in time | [Met](one-order-of-memory.md): 9,786 µs for 9,720 of work, where it was 6,770. It takes 46 s for 0.7. |
| Epochs join by content, and a failed audit is not committed | [Met](epochs-join-by-content.md). In 4,000 schedules each, 464 joints were refused and none spliced, and none of 7,140 failed audits was committed. |
| Swift beside a slower link | [32.9, 31.6 and 33.2 Gb/s](swifts-base.md), for 11, 11 and 76 |
| `sctp`'s slow sender; its all-to-all on Linux | 23.1 Gb/s; 1,338 µs for 1,846 |
| `homa` beside a host that is cut off | 0.10 and 0.44 ms, for 100 |
| `hpcc`'s rhythm | Within 1.22 to 1 in 40 patterns. Jitter alone gave 4.6, so it also leaves two queued packets uncounted. |
| A fault that strikes no packet changes no flow | [Met](idle-faults.md) for all players and NIC transports, on both stacks. A variable that was set only beside faults had moved a counted `sctp` flow by 40 ns, and is now always set. |
| No known wrong answer | Met. The last was [a hidden neighbour after `resume`](paths-mean-what-they-say.md#hidden-files). |
| `rdtsc` | [The run fails by name](timing-ones-own-work.md) |
| The four less strict tests | All are as strict as they were. |
| Folders of all five releases verify, report and rebuild | Met for the kept folders, and for 218 drawn runs of models 7 and 10 |
| The listed cases | 498 of 503 are right on 25897074, all 30 open ones among them. Four demand what was replaced. `folders-of-682950d` shows one fault, as it did with abcc1e7c: it compares a resumed run with a fresh one, which has today's player. Compared with that release's own run, it is right. |
| The whole reference on four workers loses one | Met on f1e615ce, seed 40817, with a kill at 40 ms: it verifies, and has the digest and the flows of one worker's run. They took 165 and 93 s on a busy machine. |

### Cases that demand what was replaced

| Case | In its place |
|---|---|
| `late-packets-pass-for-lost` | `test_idle_faults.py` demands equal flows, and `ndp` still repeats nothing. |
| `slowdown-far-below-one` | `test_every_routing_and_player_gets_the_same_ideals`, and `test_packets_that_fill_the_mtu_do_not_beat_the_ideal`, whose bound is 0.99 |
| `shortened-path-misses-silently`, `takeover-loses-the-guard-on-shortened-paths` | `test_short_name.py` compares with Linux. |

## The shelf and the seams

| Target | Result |
|---|---|
| Pieces 1 to 6, and the safe parts of 10 | Taken. Each one's own gain is on its page, as measured on f92a4793's tree: [cuts](cuts-by-work.md), [restores](cost-of-a-recovery.md), [launches](a-thousand-workers.md), [causal rounds](training-step.md), [results](serial-results.md). None was timed alone again. |
| A switch's policies | [Met](switch-policies.md). 20 digests stay, and instructions are 0.986 to 1.005 of what they were. |
| One way to watch a thread | [Met](observers.md). 346 digests stay. The rehearsal remains outside, since its steps are undone. |
| Named states | [Built](named-states.md) for the run, the worker and the standby. `Leader`, `Coordinator`, `Resumer` and `Worker` keep their flags. The run's results and room, and `Allegiance`, are not simulated. |
| Old models live in `src/earlier` | The flags are gone. A few virtual steps remain for it to override. |
| Those four leave `src/` no longer | **Missed** by about 280 lines, all of them the named states'. The other three give 0, 0 and −3. |
| `--machines` uploads 26 MB | 26.1 MB, for 107 |
| CI takes under 25 minutes | The checks now run side by side, slow tests go last, and each suite records its durations. It took 19.6 minutes on b4e2bc81. No check was moved into a unit test. |
| No digest moves | Met for each seam by itself, as above, and for the shelf by the pinned results |
| The reference and 25 ms of the training step are no slower | [Met](speed-of-model-11.md): 0.91 and 0.77 of the time. `tcp-10ms` takes 0.90, and `rdma` 0.98. |
| 1,000 workers launch twice as fast | Met: 6.1 times |
| They restore five times as fast | **Missed:** 2.4 times, from 2.12 s to 0.88. The shelf's 20 was against b8686d2. Dialling is about half of what is left. New progress came no sooner. |

## Many machines

The machines were noisy, and each figure is of one or two runs: see [the calm machines](calm-machines.md), [inside a round](inside-a-round.md), [the first profile](sixty-four-machines.md) and [the cut by planes](cut-by-planes.md).

| Target | Result |
|---|---|
| Where a round goes on 64 machines | Found: machines whose cores the hypervisor takes, cores that slept between windows, and trades with stolen cores. Mending the last two took a round on 16 machines from 21.8 to 15.1 ms. |
| 16,384 hosts: 64 machines twice as fast as 16 | **Missed:** 1.55, and 1.74 with a draft in another sitting. Each is one run against four sets of 16. |
| The reference is never slower on 64 | Level: 1.00 under causal sync, where one set of 16 was 8% faster, and 1.13 under strict. It runs on the calmest 16. |
| 65,536 hosts: a third of the dilation | 0.19, in one pair over 2.24 ms that was stopped and not verified, and in the release's worst sitting |
| There, 55% in compute, and five minutes | **Missed:** 42%, and about ten minutes by extrapolation |
| A round takes 1.2 times a bare exchange | Not judged: none was timed beside it. |
| Jitter averages out | **Missed.** Working ahead hides the exchange, but adds a fifth to the compute: 1.05, 0.97 and 0.89 times the speed on 8, 15 and 29 machines. A run uses it only where it wins. |
| No gap at epochs and checkpoints | 2 to 5% in full epochs, and 6 to 15% over short runs |
| Three links an exchange by planes, or two while cores pause | Met: 2.99, and 1.98 to 2.00 in the step's first 12 ms at full size |
| The reference on 16 local workers takes 1.4 times one worker's time under causal sync, and 2.0 under strict | **Missed** at 1.48, and met at 1.91 |
| A crossing costs half | **Missed:** 0.77 |
| Dealt racks | Built. Three pairs gave 0.86, 1.68 and 1.15, so the gain is not shown. |
| A slow link or disk beside a spare costs 15% | [Met on four workers](nobody-waits.md) by model 12, in single runs: 0.91 for 10 Mb/s, 1.11 for flapping, and 0.93 to 1.00 for slow syncs. Sixteen were not timed. |
| A third or a quarter of a core, with no spare, costs 15% | **Not shown.** That worker sits out within about 3 s. Four workers on a busy machine took 0.74 to 1.95 times as long, where arithmetic gives 1.33. |
| A rack moves while the others keep their state | Built, and a machine sits out with no restore. A shift took 0.5 s, or 4 s with 65,536 hosts. |
| One model for `plan` and `--workers auto` | [Built](one-model.md). `plan`'s accuracy was not measured again. |
| That model predicts the curves within 25% | **Not shown.** From 16 machines it is 5% low on 64, and a third or more too low on one. |
| The step takes three minutes on a LAN of 64 | Projected only, at 87 s or more |
| The step on 16 machines; a core that is taken away within a machine | Not begun |

## The engine

Gains are over abcc1e7c. Those of one core are in CPU time, with three seeds on a busy machine: see [idle laws](idle-laws.md), which also has the floor that the other parts set.
Those of 32 cores are single runs of [a build with counters](bands.md), but for the first 25 ms and the reference, which are [medians of builds from commits](speed-of-model-13.md).

| Case | Target | Gain |
|---|---|---|
| The whole step on 32 cores | 3, with 85% busy | **Not shown.** It takes 271 s and is 80% busy, but abcc1e7c was not run. A tenth of it gains 2.8. |
| Its first 25 ms | 4 | Met: 4.1, and 3.3 in the worst round |
| The narrow step | 4 | **Missed:** 2.12 to 2.37. Free NICs would give 3.4. |
| Sprayed NSCC; the experts | 2.5 | **Missed:** 1.56 to 1.60; 2.11 to 2.47 |
| `rdma`; `rdma-polling` | 2.5 | **Missed:** 1.95 to 1.98; 1.73 to 1.81, where free NICs would give 2.3 |
| An own transport | 1.8 | **Missed** by default: 1.47 to 1.57. A law that declares itself idle gets 2.11 to 2.30. |
| Web search over RDMA; `rdma-rpcs` | 1.8; 1.5 | **Missed:** 1.27 to 1.39; 1.15 to 1.21, where free NICs would give 1.45 |
| `rdma-fresh` | 1.1 | 1.08 to 1.10 |
| The reference | 1.1 | **Missed:** 0.98. **It is 10% slower than model 12,** in every round, and the cause is not known. The suspects are 9c315942's rule for trading cores and f3f71ca5. |
| htsim; HPCC's ns-3 | 15; 30 | Met: 38 to 50. ns-3 was not run. |
| 131,072 NICs | 15 minutes and 32 GB | Met: 492 s and 28.4 GB |

Switches do not forward in columns, since those by AVX2 (7292f7c2) gained nothing, and the audit still goes by packet.

## Dear hosts

Against abcc1e7c, on a few cores of a busy machine, and not on 4,096 hosts. Equal runs differed by a fifth or more.

| Target | Result |
|---|---|
| `linux-10ms`: twice as fast, in 0.65 of the memory | **[Missed](cheaper-kernel-hosts.md):** 1.35 and 1.03, in 0.87. On 4,096 hosts and 32 quiet cores it is 1.11 times as fast as model 12. Kernels that share processes would gain 1.21 more, before the cost of confining them. |
| HomaModule: twice as fast, in half; the whole 100 ms runs | **Missed:** 1.38 and 1.27, in 0.61. The whole would take 109 GB by proportion, and was not run. |
| Go, three times | Met: 4.2, and 6.5 on 32 quiet cores |
| Rings on counted cores take at most 1.5 times the release's time | Met for a token ring: 1.44, from 50. **Missed** for a pipeline of rings, at 2.9, and two threads that sort, at 5.7. |
| Spinning mutilate costs at most three times blocking | Met: 1.4, from 11.5. The 75 was not reproduced. eRPC and testpmd were not profiled. |
| Open MPI's start: 2.5 times, in 0.4 of the memory | [3.0 times, by the launcher](starting-mpi.md), in one pair against model 12. The memory is **missed,** since UCX itself writes most of it. |
| An all-reduce on 1,024 ranks | Met, with shorter queues in UCX: 58 GB |
| A closed-loop service, 1.7 times | **[Missed](sparse-runs.md):** 1.2. On Linux's stack 1.1 on one core, and 0.65 to 0.8 on four that were overloaded. |
| ngtcp2, usrsctp and Python, 1.35 times | **Missed,** with no gain. [It cannot be reached that way](bound-of-translated-code.md): with no checks and no count they gain 1.10 to 1.23. |

## Waves, and results that scale

Each figure is of one run on shared cores: see [waves](waves-and-silence.md), [long runs](long-runs.md) and [results](serial-results.md).

| Target | Result |
|---|---|
| 16 of 32 workers killed lose under twice the wave's length | Met: 18.9 s of 32 at one a second, and 8.9 to 10.6 of 16 at two. Two runs that were struck 3 s after their start went back to time zero. |
| One silent loss every 14 s leaves 60% | Met: 64 to 70% |
| 100 of 1,000 lost keep a checkpoint in 99% | Met: 99.75%, in a unit test of the places |
| After 50,000 epochs, twice the memory, files and takeover | 1.3 and 1.5 times. **The takeover is missed,** at 2.0 to 2.2 or 1 s, and at 3.3 on a busier machine. |
| A calm run is 2% slower at most | Hidden by noise of 20% |
| The step takes 3 s from its last epoch to verified | **Not shown.** With all its flows but small sizes it took 3.3 s for 7.3, and `verify` has become quicker since. |
| 65,536 hosts spend 6 s outside the epochs | **Missed.** On one busy machine the set-up takes 2 s, and the end 7.5 to 11, for 19. |
| A sweep of 2,000 tiny runs takes 0.7 GB, and starts again at once | **Missed:** 0.72 to 0.84 GB by proportion. A hundred start again in 1.7 s, for 2.9. |
| A job shows its progress | Met |
| 100 million flows: the first commit in 10 s, and 2 GB at the coordinator | [7.5 s on a quiet machine](lists-made-as-read.md), with 1.4 GB of disk. The coordinator had 0.04 GB then, and 0.67 after the rows of 72 million unplayed flows. No such run was played to its end. |
| Workers draw flows as they come due, and make the rows; records describe themselves | **Not built** |
| A wave, a power cut and a partition on 64 separate machines | Met, once: six recoveries, and the undisturbed digest. There was no standby. |

## Real transports, and own switches

| Target | Result |
|---|---|
| `dpdk-testpmd` sends 95 Gb/s | Met: 98.4, and its counts equal the run's |
| TAS with its default memory among 64 hosts | In part. Only 8 of the 64 had the default 1 GiB, its polling was shortened, and its rate was constant. |
| eRPC on 64 hosts prints the true round trip | Met, with a small program over the unchanged library: 27.0 µs, of which cables and buses take 26.0 |
| `ibv_uc_pingpong`, and `ibv_rc_pingpong -N -t` | Met |
| A run that uses none of this keeps its digest | Met for sockets and the `rdma` player. **Missed** for programs that load `libibverbs` dynamically, which start sooner. |
| `iperf3 -6` agrees with arithmetic | [Met](ipv6.md) within 0.3% on both stacks, at 1 Gb/s |
| PLB shortens a permutation whose paths collide | By 19 to 44% in the four seeds that collide, with 3 rounds before a rehash. The two others take 30% longer, and Linux's default of 12 never fired. |
| MPI's launcher; PyTorch on 16 hosts, to the native loss | [Met](starting-mpi.md), within 2.3 parts in ten million. PyTorch ran on one worker only. |
| Hosts that differ | Clocks, except on hosts that play flows, and drawn delays and costs of packets. Drawn `call_cost`, pauses and crashes are not ported. |
| BPF | Not begun |
| ECMP, CONGA and ConWeave rank as in ns-3, within 10%, in a fifth of its time | [Met](own-switches.md#against-conweaves-simulator) at both loads, in a tenth of the time, but that CONGA at 80% is 7 to 14% higher. The comparison found a bug in our ConWeave. |
| Stock `ib_write_bw` under ConWeave is in order | Met, once: 22 reroutes |
| One digest on 4,096 hosts, on 16 workers and after a kill | Met for all four examples, under both kinds of sync, with short traffic |
| UGAL on the worst pattern | At least 3.3 times as fast as the direct way, where arithmetic allows 4.5 |
| Drawn hooks' verdicts match the trace, and a hook's bug fails by name | Met, on 24 seeds and for 11 kinds |
| `replay --gdb` stops in a switch | Met, with `--switch` |

Issue 71, the last check, is not begun.

## Checks

The changes above were read and tried by models that did not write them. That found these, which are fixed:

- A player with one `fgets` after each `poll` left starts in its buffer. A trace lost its time if its players exited early, and was called complete if its last computation ran past `stop`.
- The rule for `rdtsc` stopped Java and Go, and missed reads that a call parts. Equal niceness changed results.
- `homa`'s goodput lacked unfinished messages. `ndp` overflowed its own buffer on Linux. An idle fault moved flows on counted CPUs.
- An aborted run's goodput was too low, and so was a running table's. `replay --strace` could diverge after skipped turns.
- A hidden input read as missing on a machine without the project, in seven ways. Python's own probes stopped sound runs.

The record check under faults held in 19 cases on builds up to 9a075ce7, for B1–6, T1–3, T6, F1–3, F5, F9, F10, F12, F13, F17, F23–26, F30, Y1, Y4–8, Y11, Y13 and Y14.
Every changed fault test had a second reader. They are as strict as before, but that `Forget` now excuses lost copies in the simulation, as `Release` did, and that a pause in `test_loads.py` may hit a child that has ended.

**No independent test** has tried those fixes themselves, the fewer regroupings, `plan`'s least times, the page of settings, or the report's zoom. The changes to ssh, Slurm and paced runs' advice were only read by a second model.

### Of model 12

Models that did not write them tried these, and found no wrong answer: 374 drawn runs on 2 to 32 workers with about 7,600 shifts; 86 drawn RDMA runs against the general path; DPDK and the new verbs; and 14 runs with waves, pauses and kills around the joining of epochs.
Own switches and waves got only a few minutes each, and their code had no second reader. **The record check against the list of promises was not repeated,** beyond what `tests/faults` does.
Not tried: real packet loss under the new timers for repairs, deficit round robin as a user, and odd files for the new settings.
On c5e291cc, 492 of the 503 listed cases are right. Four demand what was replaced, and seven need an earlier build, which was not given.

The changed fault tests had a second reader. These are less strict than they were:

- The pods' test demands a restore on 16 workers, but then excuses any that were left out as slow.
- The balancer's tests allow more shifts than they did moves: 20 for 1 with a wandering hot spot, and 3 for 2 with costly programs.
- The test that replaces `auto-stays-on-the-weak-machine` does not drain the strong machine first.
- `test_loads.py` strikes guests with `--no-rebalance`, and so not amid shifts.

### Of model 13

Models that did not write them read most of the changes up to f023c6bb, and tried them, in over 2,500 runs. They found these, which are fixed:

- A skipped loop's doubles ignored its rounding mode. A long or drawn `tx_delay` capped the rate. A stale kernel module ran, in two ways. An own law's idle time hid its hooks.
- After shifts, a reused process id caused a needless recovery. Parts of a made list did not join. `plan` misread samples with workers that sat out. Spinning used up a CPU quota.
- Counted threads that look ahead gave [several digests](noted-accesses.md#what-failed).

The record check struck 359 cases on builds up to 0ca09491, mostly of 18 or 24 hosts, with 5,467 shifts and 48 takeovers. Apart from the last item above it held for B1–6, T1–3, T6, T10, F1–3, F5, F9–15, F18, F23–26, Y4–8, Y10 and Y11.
**No independent test** has tried those fixes themselves, the narrower rule on `rdtsc`, or idling as a choice for copies of `dcqcn.c`.
On ccab9a6a, 491 of the 503 listed cases are right. Four demand what was replaced, and seven need an earlier build. `goodput-depends-on-placement` ran out of time on a busy machine.

The changed fault tests had a second reader. `cost_model_test` no longer pins an absolute prediction, and `form_keeper_test` draws 24 seeds for 16 to reach its coverage. The four tests above are still less strict.

With five to seven runnable threads for each core, four fault tests failed, and were not changed. In two, a worker was left out as slow. In one, a robbed machine could not be told from the others.
In the last, `status` showed the summary's older commit while a deleted `committed/` was being rebuilt.

## Noticed and left alone

- **Ideals** ignore `rate` faults, which show as slowdown. `host.rdma` adds its stated delays, so variants must agree on it. Where a detour is quicker than the paths of fewest hops, a `down` fault lowers the ideal.
- **Baselines.** Among NICs of unequal rates `dcqcn` and `nscc` favour the faster, and the NIC's `hpcc` can settle at 2 to 1, as their published laws do. Swift's base does not follow a `rate` fault.
  Not measured again: `ndp` against htsim, `homa` against DCTCP, and `sctp`'s largest incast.
- **Waits.** A training step still begins with flows of one byte. A flow uses one pair of NICs, so a built-in ring gains nothing from equal links. With several NICs, an old player on a host without waiting flows exits with no word of `SLOWLIGHT_STARTS`.
  A flow that starts early is caught only if it ends sooner than the links allow. A host that reports one end only can be a mere warning beside faults.
- **Goodput.** `tcp` counts its header of 5 bytes a flow. Beside a UDP player, another program's UDP counts only on ports that it binds or connects to. On a counted CPU, reporting costs the player instructions.
- **Files.** A listing that lacks hidden files, and a miss by an absolute path of a secret or a machine's file, are only warnings. `pack` refuses a script that is given by its absolute path and reads a file beside itself,
  and can miss a hard-coded path below a folder that a setting also names. `verify` does not miss `spare-manifests`.
- **Threads.** Spinners do not sleep until a store. A counting wait that is not simple meets the watchdog after 72,000 handovers. Accesses in a restartable sequence do not wait.
  On one free core, loops that only spin or yield get equal time whatever their niceness. A rate of `rdtsc` is not followed across a computation of under 131,072 instructions, or after an instruction's eighth pair.
- **Recovery.** A flipped bit that a checkpoint keeps, and that crashes the worker, still aborts the run. Ids in measurements and completions are not checked before the commit.
- **Hidden inputs on another machine.** After `resume`, a miss in a neighbouring folder aborts the run even if that folder only gained another file. git stops its upward search at the working folder, as it did. A killed writer can leave `identity.json.N.tmp`.
- **Many machines.** Working ahead does not cover PFC, planes or over 64 workers. One sitting's exchange of 80 ms with 65,536 hosts is unexplained. A census's bytes still grow with the workers. The cut is fixed for an incarnation.
  Losing a worker that sits out costs a whole recovery. A slow disk on such a worker, and a first team that lacks memory, have no test. One run of 16 workers with a robbed one committed nothing in 20 s, unexplained.
- **Shifts.** With fresh RDMA payloads one grew from 0.14 to 1.06 s as a run went on. `events.log` announces a shift that may then be given up.
- **Waves.** A `resume` that is killed before it restores is not counted in `recoveries`. A further loss keeps the fetched checkpoint, but not the restored hosts or the connections. The least wait for a silent worker grows with `--failure-timeout`. A takeover still reads every segment once. Four and five copies were not timed.
- **Sweeps.** Damage in place to a shared input hits all runs. `verify` and `pack` name it, but starting the sweep again does not.
- **DPDK and verbs.** The port has no timestamps or `rte_flow`, and only DPDK 22.11 was tried. TAS and its application, spinning on counted cores, cost about 1,400 core-seconds for a host's second.
  Unreliable connections have no congestion control under `hpcc`, `swift` and `nscc`. A statically linked verbs program gets neither the extended verbs nor the names of refusals. No load of `tests/faults` has DPDK or own switches.
- **IPv6.** The bundled players use IPv4, yet `sctp`'s times move by 0.5% with `host.ipv6`, unexplained. There are no link-local addresses, and extension headers other than the fragment's are carried unread.
- **Dear hosts.** Counted hosts do not skip a loop that sets a `timerfd`. Processes that share a mapping, and threads with niceness, are still about 100 times slower on counted cores. gdb cannot read a payload's page that Linux's stack has only noted.
  Open MPI's polling over TCP is not skipped, nor the 400 ms loop with which conda's MPI libraries start. A graph of waits is still a real file.
  A counted CPU skips no loop if `call_cost` is below 1 ns. A module's build can read files unnoticed through a tool that it compiles. If the first host that `mpi` lists does not run it, nothing starts and nothing says so.
  `verify` passes some edits of `job_flows.csv` whose hash is forged too, as it did.
- **Own switches.** CONGA and ConWeave know a path by its first link only, and the backpressure example does not pause NICs.

## Remainders without a script

- A worker that has the last sound copy of a commit stays after its notice until the run ends.
- A timer on another process's CPU clock can be 1 ms late.
- Go's `select` that counts until `time.After` at the final SIGTERM takes minutes.
