# The targets of be98bc9b

Of models 11 to 14. Earlier ones are in the pages on [abcc1e7c](targets-of-model-10.md) and [0efd1d1c](targets-of-model-7.md).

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
| Those four leave `src/` no longer | **Missed** by about 280 lines, all of them the named states'. The other three give 0, 0 and −3. A second reading found [nothing there to delete](named-states.md). |
| `--machines` uploads 26 MB | 26.1 MB, for 107 |
| CI takes under 25 minutes | **Missed on a slower machine.** It took 19.6 minutes on b4e2bc81, and 22.4 on c2e60ded. On an Intel machine of 2.1 GHz, a fresh clone of 8d07d397 took over 24, beside other work. No check was moved into a unit test. |
| No digest moves | Met for each seam by itself, as above, and for the shelf by the pinned results |
| The reference and 25 ms of the training step are no slower | [Met](speed-of-model-11.md): 0.91 and 0.77 of the time. `tcp-10ms` takes 0.90, and `rdma` 0.98. |
| 1,000 workers launch twice as fast | Met: 6.1 times |
| They restore five times as fast | **Missed:** 2.4 times, from 2.12 s to 0.88. [Dialling is 54% of the rest](a-thousand-workers.md#what-stands-between-24-and-five-times), so only keeping connections through a recovery could reach five. That was not built. |

## Many machines

The machines were noisy, and each figure is of one to four runs. [One page](many-machines-at-their-bound.md) sets them beside a bare program on the same machines. See also [the step](the-step-on-16-machines.md) and [the cut by planes](cut-by-planes.md).
**Warm cores and levelling show no gain of a whole run over model 13,** with 16,384 or 65,536 hosts.

| Target | Result |
|---|---|
| Where a round goes on 64 machines | [Found](warm-cores.md): halted virtual cores wake slowly, and a host's quota freezes machines that never halt. With 65,536 hosts, some rounds' 80 ms of late frames are still unexplained. |
| 16,384 hosts: 64 machines twice as fast as 16 | **Missed:** 1.54 and 1.46, and with two drafts 0.97 and 1.26. The bare program gains 1.11. |
| The reference is never slower on 64 | Met under causal sync, at 1.30 times as fast. Level under strict: 1.08, but three of four sets of 16 were 2 to 7% faster. |
| 65,536 hosts: a third of the dilation | **Missed:** 0.62 and 0.42, in verified pairs over 3 ms. An earlier pair's 0.19 was unverified, and in the release's worst sitting. |
| There, 55% in compute, and five minutes | **Missed:** 17 and 19%, and 38% in another sitting. The whole was not run, and would take 9 to 17 minutes. The bare program has 39% at most, and needs 343 s. |
| A round takes 1.2 times a bare exchange | Met for the reference, at 0.97. With 16,384 hosts it is 0.98 to 1.32. **Missed** with 65,536: 1.9 to 2.6. |
| Jitter averages out | **Missed.** Working ahead hides the exchange, but adds a fifth to the compute: 1.05, 0.97 and 0.89 times the speed on 8, 15 and 29 machines. A run uses it only where it wins. |
| No gap at epochs and checkpoints | 2 to 5% in full epochs, and 6 to 15% over short runs |
| Three links an exchange by planes, or two while cores pause | Met: 2.99. While cores pause, head starts give 2.85 to 2.97. |
| The reference on 16 local workers takes 1.4 times one worker's time under causal sync, and 2.0 under strict | **Missed:** 1.70 and 2.14, in single runs. Model 13 had 1.48 and 1.91: one worker has become faster, and sixteen have not. |
| A tenth of the step on 16 local workers, with 100 µs of delay, takes 1.6 times one worker's | **Missed:** 1.76 to 2.34, against an engine that has its batches |
| A crossing costs half | **Missed:** 0.77. Free descriptors and a free encoder of bodies would just reach it. |
| Dealt racks | Built. Three pairs gave 0.86, 1.68 and 1.15, so the gain is not shown. |
| A slow link or disk beside a spare costs 15% | In single runs, [met on four workers](nobody-waits.md) by model 12. On sixteen it is met for 10 Mb/s, at 1.12, and **missed** for flapping, at 1.39, and slow syncs, at 2.61, which is unexplained. |
| A third or a quarter of a core, with no spare, costs 15% | **Missed** on four workers, at 1.30 to 1.72, where arithmetic allows 1.2 at best. Sixteen took 0.96, 1.12, 1.27 and 1.36. |
| A rack moves while the others keep their state | Built, and a machine sits out with no restore. A shift took 0.5 s, or 1.2 to 2.0 s with 65,536 hosts. |
| One model for `plan` and `--workers auto` | [Built](one-model.md). `plan` was 0 to 27% too slow in five cases. |
| That model predicts the curves within 25% | **Missed:** 15 to 39% low on 64 machines, and 30 to 50% low on one |
| The step takes three minutes on a LAN of 64 | Projected only, at 87 s or more |
| The whole step on 16 machines takes 600 s | Met, once: 563 s. But **one such machine takes 615 s,** and only four to seven of the 16 worked. The run took 3.5 times their bare exchanges. |
| A core that is taken away within a machine holds up no window | [Not reachable against a hypervisor](stolen-cores.md): 95% of the loss is within tasks that have begun. Against another program, trades remove two thirds. |
| The whole reference on many machines | 111 s on 64 of four cores, and 307 s on 499 of one, with a pause. Sixteen worked in each. We could not have 800. |

## The engine

Gains are over abcc1e7c. Those of one core are in CPU time, with three seeds on a busy machine: see [RDMA on one core](rdma-on-one-core.md), which has each case's profile.
Those of 32 cores are [from launch to verified, on a quiet machine](speed-of-the-final-build.md).

| Case | Target | Gain |
|---|---|---|
| The whole step on 32 cores | 3, with 85% busy | Met, in one pair: over 4.4, and 89% busy. It takes 201 s, and abcc1e7c was stopped after 900. |
| Its first 25 ms | 4 | Met: 4.4 and 4.7 |
| The reference | 1.1 | **Missed:** 1.10 and 0.99. [Its racks cost what they did](time-on-32-cores.md#the-reference), and threads are 93 to 95% busy under load. |
| `rdma-fresh` | 1.1 | **Missed, and slower:** 0.95 and 0.99 to verified, and 1.00 and 1.04 in CPU time. It was not profiled. |
| 131,072 NICs | 15 minutes and 32 GB | Met by [a laboratory build of model 13](bands.md#against-abcc1e7c): 492 s and 28.4 GB. It was not run again from a commit. |
| The narrow step | 4 | **Missed:** 2.37 to 2.40. Free NICs would give 3.7, and switches and hosts have flat profiles. |
| Sprayed NSCC; the experts | 2.5 | **Missed:** 1.56 to 1.61, since its law must see every packet; 2.30 to 2.34 |
| `rdma`; `rdma-polling` | 2.5 | **Missed:** 2.09 to 2.16; 2.26 to 2.30. Over half of each is switches. |
| An own transport | 1.8 | Met: 2.32 to 2.44, with each build's copy of `dcqcn.c`, once that is compiled |
| Web search over RDMA; `rdma-rpcs` | 1.8; 1.5 | **Missed:** 1.35 to 1.38; 1.20 to 1.23, of which the player alone is 36% |
| htsim; HPCC's ns-3 | 15; 30 | Met: 38 to 50. **Missed:** [22 to 25 with DCQCN, and 13 to 14 with HPCC](beside-ns-3.md). |
| Unison | | 14 and 17 times as fast on four busy cores, against one run of it |

Other workloads gain less, in one run each: requests with large replies 1.26, storage 1.17, flapping links 1.35, and web search with polling 1.06.
Switches do not forward in columns, since those by AVX2 (7292f7c2) gained nothing. [A hop takes 45 ns](cheaper-hops.md), and an audit that cost nothing would gain 4%, so it still goes by packet.
Model 13's reference was 10% slower than model 12's. The cause was [the rule for trading cores](trading-cores.md), and is mended.

## Dear hosts

Against abcc1e7c. Unless a row says otherwise, these are CPU times of 128 or 512 hosts on a busy machine. Two pages show what bounds them: [Linux's hosts](linux-hosts-at-their-bound.md), and [the others](bounds-of-sparse-and-threaded-hosts.md).

| Target | Result |
|---|---|
| `linux-10ms`: twice as fast, in 0.65 of the memory | On 4,096 hosts and 32 quiet cores, the memory is met at 0.60. **The speed is missed,** at 1.23 to 1.45. It would take no real kernel, and no copy of a received byte. |
| HomaModule: twice as fast, in half; the whole 100 ms runs | **Missed:** 1.36 to 1.40, in 0.50 to 0.51. The whole ran on 128 hosts only, and would take 94 GB on 4,096. |
| Go, three times | Met: 4.2, and 6.5 on 32 quiet cores |
| Rings on counted cores take at most 1.5 times the release's time | **Missed:** a token ring 1.44 on AMD and 1.8 on Intel, from 50; a pipeline of rings 2.9 and 4.9; two threads that sort 5.7 and 9.2. Noting accesses for free would leave 1.7, 2.4 and 3.6 on Intel. |
| Spinning mutilate costs at most three times blocking | Met: 1.4, from 11.5, with model 13. The 75 was not reproduced. An idle testpmd is skipped. eRPC is not, since its pacer writes every 0.5 µs. |
| Open MPI's start: 2.5 times, in 0.4 of the memory | [3.0 times, by the launcher](starting-mpi.md), in one pair against model 12. The memory is **missed,** since UCX itself writes most of it. Sharing equal pages would give 0.44. Packing them would give 0.18, and was not built. |
| An all-reduce on 1,024 ranks | Met, with shorter queues in UCX: 58 GB |
| A closed-loop service, 1.7 times | **Missed:** 1.03 to 1.11 on 32 quiet cores, and **0.93 to 0.98 on Linux's stack, which is slower.** That machine had no protection keys. On one core it is 1.11 and 1.25, and a free real kernel would give 1.66 and 1.68. |
| ngtcp2, usrsctp and Python, 1.35 times | **Missed,** with no gain. [It cannot be reached that way](bound-of-translated-code.md): with no checks and no count they gain 1.10 to 1.23. |

## Waves, and results that scale

Each figure is of one run on shared cores: see [waves](waves-and-silence.md), [long runs](long-runs.md), [results](serial-results.md) and [the ends of runs](ends-of-runs.md).

| Target | Result |
|---|---|
| 16 of 32 workers killed lose under twice the wave's length | Met: 18.9 s of 32 at one a second, and 8.9 to 10.6 of 16 at two. Two runs that were struck 3 s after their start went back to time zero. |
| One silent loss every 14 s leaves 60% | Met: 64 to 70% |
| 100 of 1,000 lost keep a checkpoint in 99% | Met: 99.75%, in a unit test of the places |
| After 50,000 epochs, twice the memory, files and takeover | Met: 1.3 and 1.5 times, and a takeover of 0.43 s against 0.38 and 0.48. The heir has 50 MB, against 22. |
| A calm run is 2% slower at most | **Not shown** for whole runs, in noise of 20%. The coordinator, storing and pauses took 2.3 and 2.9 core-seconds, against 2.3 and 3.1. |
| The step takes 3 s from its last epoch to verified | **Narrowly missed:** 3.2 s, for 12, on 32 quiet cores |
| 65,536 hosts spend 6 s outside the epochs | **Missed:** 15.6 and 13.2 s on 64 machines, for abcc1e7c's 31 and 23. The hosts' files alone need 2.5 s on four cores. |
| A sweep of 2,000 tiny runs takes 0.7 GB, and starts again at once | **Missed:** 0.79 GB, of which the files that users read take 0.67. Runs that are left begin after 4.2 core-seconds, and auditing all for the report takes 27 s. |
| A job shows its progress | Met |
| 100 million flows: the first commit in 10 s, and 2 GB at the coordinator | Met: [7.5 s](lists-made-as-read.md). Played whole, they took 1.43 GB at the coordinator, 15.9 GB of disk, and 107 s to verified. |
| Workers draw flows as they come due, and make the rows; records describe themselves | **Not built.** [A row costs 1 µs, where its flow costs 26](ends-of-runs.md#the-rows-hold-nothing-up), and none of 96 epochs waited for rows. |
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
| Hosts that differ | Clocks, except on hosts that play flows; drawn delays and costs of packets; [pauses and crashes](pauses-and-crashes.md). A drawn `call_cost` is not ported. |
| `bpf_dctcp` gives the built-in one's flow times within 2% | [Met](bpf.md): all 2,333 are equal if both runs load the program. If only one does, the means differ by 0.03% and the medians by 4%. |
| `xdp-filter` drops a port, which the drop log shows | Met, on hosts of one core: its counter equals the log's rows. `tc` and AF_XDP's copy mode work too. |
| ECMP, CONGA and ConWeave rank as in ns-3, within 10%, in a fifth of its time | [Met](own-switches.md#against-conweaves-simulator) at both loads, in a tenth of the time, but that CONGA at 80% is 7 to 14% higher. The comparison found a bug in our ConWeave. |
| Stock `ib_write_bw` under ConWeave is in order | Met, once: 22 reroutes |
| One digest on 4,096 hosts, on 16 workers and after a kill | Met for all four examples, under both kinds of sync, with short traffic |
| UGAL on the worst pattern | At least 3.3 times as fast as the direct way, where arithmetic allows 4.5 |
| Drawn hooks' verdicts match the trace, and a hook's bug fails by name | Met, on 24 seeds and for 11 kinds |
| `replay --gdb` stops in a switch | Met, with `--switch` |

## The manual and the last check

| Target | Result |
|---|---|
| A README, rules with examples, a page of symptoms, a glossary | [Written](the-manual.md). The manual has 45,000 words for 56,600, without the page of settings, and the changelog 4,700 for 17,400. Tests check the installed links and the quoted messages. |
| Each figure is of this build | **In part.** The peers' tables are of models 7 to 14, and HomaModule's of model 6, as those pages say. The counted CPU's and LogGOPSim's were not measured again. |
| The record check on the final code | No lost data and no wrong answer: [see below](#of-model-14). It leaves out ssh, Slurm and separate machines. |
| From a fresh clone, as an ordinary user | Met on f78e8f8a: `make run` and `make test`. Its `.deb`, unpacked elsewhere, ran and verified 2 ms of the reference, and not the whole. |
| The final build against abcc1e7c, 3037dbd and the peers | [Measured](speed-of-the-final-build.md). `reference-10ms` is 5.7 times as fast as with 3037dbd. The peers are above. |
| Where the time goes | [On many machines](where-the-time-goes.md), [the step on 16](the-step-on-16-machines.md#the-whole-step), and [on 32 cores](time-on-32-cores.md) |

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

### Of model 14

Models that did not write them read and tried the changes: about 130 settings with pauses and crashes, 946 drawn experiments on the fabric and the NIC, 236 polling loops, 60 cases of BPF, and nine runs of many machines with faults. They found these, which are fixed:

- A pause at time zero lost a player's packets, and made a flow 13 times too slow. CPU timers ran during a pause. Linux kept half of its counters through a crash.
- Where no thread could start, a piece of work was run without what it owned. A coordinator then aborted with a meaningless message, and a worker could have dropped flows. The release has this too.
- Warm cores took half a core from other users. The Leveller never shifted once a shift was dear.
- A lone thread that polled a BPF map met the watchdog. A processor without XSAVE got SIGILL in place of a message.

The record check struck 176 runs of clusters with 2,109 faults and 195 takeovers, and 182 runs with 2,746 moves. Of those, 43 and 51 ran on 8d07d397, the final code. Nine ran out of time on the overloaded machine, and are unchecked.
Its loads had shifts, planes with PFC, waves, the standby, own switches, DPDK, IPv6, RDMA, Linux's stack, and hosts that pause or crash.
It held for B1–6, T1–2, T6, T10, F1–2, F4–9, F13, F16, F19–23, F26, F30, Y4–5, Y8, Y11–12, Y14–15 and R1–5, and in part for F18, F31 and F32. **No other promise was covered.**
The kept folders of all five releases open, and so do twelve fresh ones of abcc1e7c. Of the 503 listed cases, 490 were right on 32655f25. Eleven are as above, and the other two passed later: one had run out of time, and one script has a race.

**No independent test** has tried those fixes themselves, but for the record check on 8d07d397. Nor has one tried bands for a lone causal worker, beyond 426 drawn runs that we compared with model 13.
Not tried at all: the rule for trading cores against the old one on separate machines; pauses beside traces or Homa; BPF on separate machines.

The changed fault tests had a second reader. The simulated power cut at a takeover had struck nothing, and now does. The new test of damaged heirs does not demand that commits beyond the damage survive.
Three tests watched clocks for 2.7 s after a worker was lost, though it may be given up after 2.6. They now excuse a new incarnation if neither its clocks nor `status` show it within 2 s.
The test of joined epochs runs at a slower pace, and that of a first team's memory on fewer hosts. `test_a_summary_that_cannot_be_read_fails_the_sweep` now takes its message from any line, and not only the last.
**One failure is unexplained.** Under heavy load, the robbed worker of `test_many_separate_machines_are_levelled_and_give_the_undisturbed_results` once died with no message, and the run recovered. Thirteen further runs did not show it.

## Noticed and left alone

- **Ideals** ignore `rate` faults, which show as slowdown. `host.rdma` adds its stated delays, so variants must agree on it. Where a detour is quicker than the paths of fewest hops, a `down` fault lowers the ideal.
- **Baselines.** `ndp` at 800 Gb/s, where its host drops packets, takes 1.18 times too long in one incast, since it now waits for a timeout.
  Among NICs of unequal rates `dcqcn` and `nscc` favour the faster, and the NIC's `hpcc` can settle at 2 to 1, as their published laws do. Swift's base does not follow a `rate` fault.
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
- **Many machines.** Working ahead does not cover PFC, planes or over 64 workers. Head starts end at the first reroute, and placement does not count on them. One sitting's exchange of 80 ms with 65,536 hosts is unexplained. A census's bytes still grow with the workers. The cut is fixed for an incarnation.
  Losing a worker that sits out costs a whole recovery. One run of 16 workers with a robbed one committed nothing in 20 s, unexplained.
- **Shifts.** `--workers auto` could not go from a team of two to one machine while a third sat out. That is mended in one line, but no test forces that state. With fresh RDMA payloads one grew from 0.14 to 1.06 s as a run went on. `events.log` announces a shift that may then be given up.
- **Waves.** A `resume` that is killed before it restores is not counted in `recoveries`. A further loss keeps the fetched checkpoint, but not the restored hosts or the connections. The least wait for a silent worker grows with `--failure-timeout`. Four and five copies were not timed.
- **Sweeps.** Damage in place to a shared input hits all runs. `verify` and `pack` name it, but starting the sweep again does not.
- **DPDK and verbs.** The port has no timestamps or `rte_flow`, and only DPDK 22.11 was tried. TAS and its application, spinning on counted cores, cost about 1,400 core-seconds for a host's second.
  Unreliable connections have no congestion control under `hpcc`, `swift` and `nscc`. A statically linked verbs program gets neither the extended verbs nor the names of refusals. No load of `tests/faults` has DPDK or own switches.
- **IPv6.** The bundled players use IPv4. There are no link-local addresses, and extension headers other than the fragment's are carried unread.
- **Dear hosts.** Counted hosts do not skip a loop that sets a `timerfd`. Processes that share a mapping, and threads with niceness, are still about 100 times slower on counted cores. gdb cannot read a payload's page that Linux's stack has only noted.
  Open MPI's polling over TCP is not skipped, nor the 400 ms loop with which conda's MPI libraries start. A graph of waits is still a real file.
  A counted CPU skips no loop if `call_cost` is below 1 ns.
  `verify` passes some edits of `job_flows.csv` whose hash is forged too, as it did.
- **Protection keys** do not stop a module's wild jump. A machine without them pays about 2% of Linux's time for packed memory.
- **Pauses.** A program that starts inside one has no socket for the packets that waited. A paused DPDK receiver that overflows its ring is warned of as limited by its CPU.
- **BPF** has no `sock_ops`, cgroup or tracing programs, no counted CPU, and per-CPU maps only on one core. All are refused by name. `xdp-bench` and `xdpdump` fail, and there is no `/proc/self/fdinfo`.
- **The summary's `polling`** counts of RDMA pollers follow the epochs' lengths, which they did not in abcc1e7c. It is among the known issues, and its cause is not known.
- **A player's heap.** Eight more bytes in a player, or another path to it, move a `brk` by one call. Under load that changes most flows' times, though the emulator's part is the same.
- **Commands.** A refused `resume` of an old folder can append to `spare-manifests`. One abort for lack of memory says only `std::bad_alloc`. A `--token-file` that is a pipe fails with a raw error. A program that was copied without its `guests` folder finds iproute2's `rdma`, and its message misleads.
- **Own switches.** CONGA and ConWeave know a path by its first link only, and the backpressure example does not pause NICs.

## Remainders without a script

- A worker that has the last sound copy of a commit stays after its notice until the run ends.
- A timer on another process's CPU clock can be 1 ms late.
- Go's `select` that counts until `time.After` at the final SIGTERM takes minutes.
