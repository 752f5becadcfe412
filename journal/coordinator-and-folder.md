# Parting the coordinator from its folder

**The problem.** Shorter recoveries and a standby both change the coordinator, and it had no seams. `Coordinator` kept within 400 lines a file by spreading
some 50 fields over four files. `OutputFolder` was the lock, the stored run, the search for a lost one and the derived results. `Run` implemented three
interfaces, and `cluster.cpp` stood at the limit. Five things that tend copies had names that fitted any of them, and a "keeper" was two different things.

**The cuts,** and the change that each is for:

| Class | Its own state | Where it will matter |
|---|---|---|
| `Coordinator` | The phase, the incarnation and the outcome. `is_fenced` is the one fence. | A term |
| `Gathering` | The roll call's patience | A majority; preparing a recovery during a silence |
| `Assignment` | The division, the checkpoint, and who is not yet ready | Keeping the survivors' shares |
| `EpochDriver` | The next epoch, its budget, and the workers' reports | A checkpoint straight after a restore |
| `MovePlanner` | The number of workers, and the course of a move | A notice; a slow machine that gives way |
| `Recoveries`, `OutageProber` | The count and times of failures; the probes' interval | Spacing checkpoints by the rate of failures |
| `CheckpointCopier` | All second copies, of which `Coordinator` had ordered half | Three copies |
| `OutputFolder`, `RunContents`, `DerivedResults`, `InputServer` | The lock and ledger; the experiment; the tables; the workers' questions | A standby needs the first alone until it takes over |
| `Fleet`, `WorkerPort` | Launching and connections, with no knowledge of runs | A standby that starts workers again |

`RunServices` was one interface of ten calls on five threads. It is now five, each with one implementation that is no part of `Run`.

**Not done.** A class for judging failures was sketched and dropped: every one of its calls read or set the phase. `Committer` still compares replays and
judges crashes besides committing, since the three share one queue of epochs.

**Invariants.** The checks are on the coordinator's own state: that a commit continues a proven history, comes from the present incarnation and is held by
the workers; that an incarnation is given out once; that no kept checkpoint is pruned; that only a complete history ends a run as complete. None is on
what a worker says, since the simulation plants a missing fence and must live to report it.

**Behaviour did not change.** The simulation prints a story for each seed, with every fault and every line for the user, and any extra or reordered
message deals the rest anew. For 300 seeds of two kinds of schedule, all 23,279 lines were the same before and after.

## Who looks after second copies

The `Coordinator` has no output folder. It is given a ledger and the five interfaces of `protocol/run_services.hpp`, which a `Run` makes from its folder.
The `Fleet` in `launch` starts and admits the workers that runs borrow. Five things look after second copies:

| | Of | Job |
|---|---|---|
| `CommitCopier` | Commits | After a recovery, it sends the workers what they have lost. |
| `import_history` | Commits | It gives a lost, old or damaged ledger what the workers hold. |
| `Resumer` | Commits | It calls that as workers join, and decides when a resumed run begins. |
| `CheckpointCopier` | Checkpoints | It chooses who copies each part, and has old ones removed. |
| `CheckpointDepot` | Checkpoints | It holds such copies for any run, on a worker or the coordinator's machine. |
