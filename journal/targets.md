# Targets

Of model 11. Earlier ones are in the pages on [abcc1e7c](targets-of-model-10.md) and [0efd1d1c](targets-of-model-7.md).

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
| A fault that strikes no packet changes no flow | [Met](idle-faults.md) for all players and NIC transports, on both stacks. On a counted CPU one `sctp` flow of 16 moved by 0.02%, for no known cause. |
| No known wrong answer | **Missed by one,** which was found late: see [below](#noticed-and-left-alone) |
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

## Not begun

Issues 65 to 71: many machines, the engine's batches, waves of failures, dear hosts, real transports, own switches, and the last check. Of them, a paced run under `--workers auto` now changes its size,
a host has one memory node, and all settings have a page. What 64 machines gain over 16 was not measured again; abcc1e7c gains 0.2 to 0.5 times.

## Checks

The changes above were read and tried by models that did not write them. That found these, which are fixed:

- A player with one `fgets` after each `poll` left starts in its buffer. A trace lost its time if its players exited early, and was called complete if its last computation ran past `stop`.
- The rule for `rdtsc` stopped Java and Go, and missed reads that a call parts. Equal niceness changed results.
- `homa`'s goodput lacked unfinished messages. `ndp` overflowed its own buffer on Linux. An idle fault moved flows on counted CPUs.
- An aborted run's goodput was too low, and so was a running table's. `replay --strace` could diverge after skipped turns.
- A hidden input read as missing on a machine without the project, in seven ways. Python's own probes stopped sound runs.

The record check under faults held in 19 cases on builds up to 9a075ce7, for B1–6, T1–3, T6, F1–3, F5, F9, F10, F12, F13, F17, F23–26, F30, Y1, Y4–8, Y11, Y13 and Y14.
Every changed fault test had a second reader, but for `test_loads.py`, which now lets a paused child end. They are as strict as before, but that `Forget` now excuses lost copies in the simulation, as `Release` did.

**No independent test** has tried those fixes themselves, the fewer regroupings, `plan`'s least times, the page of settings, or the report's zoom. The changes to ssh, Slurm and paced runs' advice were only read by a second model.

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
- **Hidden inputs on another machine.** **`hidden-neighbour-is-missed-after-resume` is open, and is a wrong answer.** By reading, a takeover has it too. The launch surveys no folder that is not shown, so nothing tells that the file was there.
  Refusing every miss in such a folder that may have changed was not tried, since it could stop sound takeovers. git stops its upward search at the working folder, as it did. A killed writer can leave `identity.json.N.tmp`.

## Remainders without a script

- A worker that has the last sound copy of a commit stays after its notice until the run ends.
- A timer on another process's CPU clock can be 1 ms late.
- Go's `select` that counts until `time.After` at the final SIGTERM takes minutes.
