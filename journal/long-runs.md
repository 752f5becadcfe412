# What grows with a long run

## The problem

Each epoch left two files in `committed/`, two on a keeper, and over a kilobyte in the coordinator. A takeover read all of them several times before it went on.
The aim: after 50,000 epochs, memory, files and a takeover within twice those after 1,000.

## Files

| Option | Verdict |
|---|---|
| A second format that every reader knows | Not built. The ledger, the import, the standby's copier and `replay` all go by names. |
| A log that commits are appended to | Not built. The commit would no longer be a rename that fails if a rival has made it. |
| A disk that joins files, and still shows them one by one | Chosen. Only `verify` has a second reader. The same class serves the workers, and both simulations join every three epochs. |

- A joined file is named by its content and never changes, so a reader in another process cannot take one for another. To mend an epoch, its file is written again without it.
- The single files stay for one more stretch. Otherwise a backup could list them before the joined file exists, and find them gone.
- Files that are closed to others are joined apart. Those over 512 kB are not joined, so a large run still has one for each epoch.
- A damaged index costs 500 epochs, not one. They are mended from the workers or run again, like any others.

## Memory

A history keeps its manifests compressed in blocks of 128, which its copies share. That is still about 80 bytes an epoch in each of two histories, and more with many workers.
Putting the blocks in a file would end the growth, but the state machines do no I/O. The summary's bound on skew was a pass over all epochs at each commit, and is now kept up.

## A takeover

Joining alone gained nothing: 10.2 s at 50,000 epochs, beside other tests. A profile of a `resume` showed 110 µs an epoch, spread over listings, three surveys and three trees of attempts.
The keepers usually hold one manifest more than the standby, for which the run was halted and everything read again.

A standby that takes over has had every commit. So if its folder is sound and has nothing set aside, it now goes on at once, and looks through the workers' copies after its first commit.
Its results begin from the history that it has just read. With one listing for each reading, that took 10.2 s to 1.0. The parts were not timed alone.

It still reads every manifest and segment once, so it is linear, and dearer where segments are large. The look that follows unpacks all manifests, which is the heir's memory below.

## Measured

`bench/long_runs.py 1000 50000 --scratch /dev/shm`, on two to four shared cores. The release ran once, and this twice. The count of files swings between about 1,000 and 2,300 with each 500 epochs.

| After 1,000; 50,000 epochs | abcc1e7c | Now | Again |
|---|---|---|---|
| The coordinator, MB | 26; 57 | 34; 41 | 33; 42 |
| Its files | 2,199; 100,097 | 1,151; 1,754 | 2,057; 1,287 |
| A takeover, s | 0.63; 6.54 | 0.46; 0.99 | 0.46; 0.93 |
| The heir just after it, MB | 24; 262 | 34; 112 | 28; 86 |
| A worker's files | 2,212; 100,130 | 1,141; 1,256 | 1,052; 1,305 |

Memory and files meet the aim. **The takeover misses it narrowly, at 2.0 and 2.2 times,** and the heir's memory is three times as large just after it. Filling a new standby is still linear, and was not timed.

Later, segments were checked in the pass that reads the manifests, two listings left out the epochs' names, and collecting pins skipped the blocks that have none. **It still misses:** 1.32 s against 0.37 and 0.42, beside a load of 65. Just before, it was 1.67 against 0.38 beside a load of 35, so the gain is not shown.
To be flat, a standby would have to keep its history as it follows, and a worker its list of segments.

A joined file was read in preference to the single ones beside it, even if it was damaged, and writing it again gave the damage a new hash. It is now held to the hash in its name whenever it is read.

## A takeover that reads nothing

A standby now notes each manifest as it stores it, which costs it 80 bytes an epoch, and goes on from those notes. Its folder is read after the first commit. What mattered was to keep the old promise, that damage there is mended from the workers.

| Option | Verdict |
|---|---|
| Check the epochs since the last checkpoints first | The restore may go further back, and its replay would then abort on damage. |
| Check while it follows | Damage can come at any time after that. |
| **Read afterwards, and let damage halt the coordinator** | Chosen. That is the path of a worker that joins with a longer history. Until the reading is over no results are derived, no standby is admitted, and the coordinator's end is not the run's. |

The first version read the last manifest, and fell back to the folder if that was damaged. The folder then passed for one with a shorter history, as it always had. Two of 2,500 schedules showed it.
A single attempt that was set aside, as after a recovery in the middle of a commit, no longer forces the slow way. Replaced epochs still do.

| A takeover, s, on four shared cores | After 1,000 epochs | After 50,000 |
|---|---|---|
| From the notes | 0.45, 0.54 | 0.97 |
| And with an outline of each packed block of manifests | 0.38, 0.48 | **0.43** |

Finding the checkpoints, the incarnations and the pins had each unpacked every manifest. The heir has 50 MB just afterwards, against 22. The workers' copies and the folder are still read through once, beside the run.

The simulation damages heirs' folders now: 420 takeovers in 3,000 schedules were halted and mended. **Its power cut at a takeover had tested nothing,** since it struck a clone in which all was synced. A standby that does not sync was found in schedule 2,840, and now in schedule 7.
