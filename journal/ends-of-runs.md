# What a large run spends after its last epoch

**Problem.** 65,536 hosts were to spend 6 s outside the epochs, and the whole training step 3 s from its last epoch to verified. The plan for both was that workers make their flows' rows, from records that describe themselves.

Unless they say otherwise, the figures are of single runs on four cores of an Intel machine whose load was 40 to 110 on 32, with time stamps in the coordinator. `bench/run_ends.py` has the cases.

## The rows hold nothing up

| Case | Emulating a flow | Its row, at the coordinator | Epochs that waited for results |
|---|---|---|---|
| 10 million flows of 100 bytes | 26 µs of CPU | 1.0 µs of CPU, and 0.6 of wall time with the hosts' files | 0 of 57 |
| The step's 4.65 million flows, made small | 47 µs of CPU | Up to 2 µs of CPU | 0 of 39 |

On 32 quiet cores the smallest flows take [0.72 µs each](serial-results.md), and on many machines at least 1.5, since a round trip then limits the run. So the coordinator keeps up wherever we can run, though on one large machine only by a fifth or so.
On those 32 cores the whole step took 0.9 s from its last epoch to its exit, and then 6.9 s in `verify`. **Rows from the workers could gain a part of that 0.9 s, and none of the rest, so they were not built.**
They would also move the work from idle cores to those that every window waits for.

`bench/many_flows.py 50 --whole` played 50 million flows to their end in 413 s, and verified them in 11 s more. The coordinator had 0.70 GB at most, and the run about 8 GB of disk, which is why 100 million were not played.

One case does leave many rows to the end. A run that `stop` cuts short has a long flow that is still unfinished, and `flows.csv` is in the order of ids. That costs about 0.5 µs for each later flow, whoever has worked its row out.
The step's first 25 ms spend 2.5 s of 12.8 at their end on 32 quiet cores, probably on the flows that never began.

A record still needs its model's rules. Making it describe itself would add the ideal time and the waits to every completion, and free no code, since the folders of 13 models must still open.

## Many hosts

The end of 32,768 hosts, in seconds:

| | Before | Now |
|---|---|---|
| The hosts' last files | 1.59 | 0.78 |
| Looking for damage, the closing tables, and starting to flush | 0.49 | 0.81 |
| Waiting for the disk | 7.34 | 1.03 |
| From the last commit to the exit | 9.91 | 3.06 |

- **`syncfs` waited for 8 GB of other users' pages.** That was probably most of the 7.5 to 11 s [measured earlier](serial-results.md#the-end-of-65536-hosts) too. The rule had gone by the number of files alone.
  A bare program that makes 4,096 hosts' files needed 6.77 s for `syncfs` behind those pages, 0.13 s just afterwards, and 0.27 s to sync them one by one. So the whole file system is now synced if, and only if, little else is waiting.
  Racing the two ways was not built: a thread cannot leave `syncfs`, and so would hold up the exit.
- **The first of two `syncfs` ignored its error,** which Linux tells only once. Both now use one descriptor, which is open from the start, and after an error each file is synced by itself.
- **Hosts took turns for their first write too,** so a run of four epochs made three quarters of the folders at its end, one at a time. The first row is the gain of making them at once.

**The limit.** For 65,536 hosts the bare program takes 1.85 s for the folders, 3.9 core-seconds for three files in each, and 1.8 s for a `syncfs` with nothing else waiting. The folders and one file in three are now made beside the epochs,
which leaves about 2.5 s on four cores. The end now takes 9.2 core-seconds for half as many hosts, when it must sync them one by one, so more cores still shorten it. Less needs fewer files.

The set-up takes 1.65 s of one thread before any worker starts. Two thirds of it treat each host's `{index}` as a possible file name: filling in the arguments, looking each up, and pinning the miss. That was left alone, since those pins decide what a resumed run may read.

## The whole run of 65,536 hosts

It spent 61 s after its last epoch, and nothing told where. `events.log` now gives the steps of an end of over 2 s.

| Change | Before | After | Method |
|---|---|---|---|
| The ledger's closing check reads pieces of 512 kB on all cores, beside the hosts' last files. It still reads every byte. | 30 to 40 s for 15 GB, by disk samples | No wait beyond those files, with 0.7 to 1.1 GB | 64 machines, six runs. The segments shrank too, so this is not the change alone. |
| A coming flow's hosts are prefetched. | 957, 929, 935 ms | 332, 363, 352 ms | The counting thread's samples, for 3.3 million flows on 32,768 hosts, in turn |
| The percentiles' classes and sizes go side by side, with the same bits. | | 0.4 s for 15 million flows | Three cores. Not timed before. |
| A worker draws its flows beside the making of its plan. | | | Not timed. By a profile those take about 0.9 and 0.45 s with 50 million flows, so it saves the second at most. |

A whole file had been read into new memory, and each segment copied from that into more.

**Checking segments during the run, and only their files' times at the end, was rejected.** It would miss what a device spoils later, and the workers' copies go on the strength of this check.

**My wrong guess.** On 64 machines the closing tables took 6 to 10 s with 10 to 15 million flows, against 0.8 s here, and the disk then only 0.1 s more. I took them to be waiting behind `syncfs`, and that for scattered appends.
But another's `syncfs` did not hold them up, and a bare program synced appends to 32,768 files in 0.7 to 0.9 s. Those runs were cut by `stop`, and one early flow had held back 14 million rows. The prefetching is for that.
Writing those rows beside the counting of the next (93472a4f) took 2.8, 3.0 and 2.8 s against 2.8, 3.2 and 2.8 for 11 million on three cores, and was not kept. More cores were not tried.

What is left on that coordinator of eight cores is 1 to 2 s for the hosts' last files, and the rows that are held back. The exit takes 0.3 s here.
On three busy cores and 16,384 hosts, the prefetching hardly showed in the wall time of 7.4 million rows: 2.2, 3.7 and 2.2 s against 2.4, 3.7 and 2.6.

**Set-up hardly moved.** It is a chain of short steps: 1.1 s to pin each host's `{index}`, 0.3 for the layout, a gauge's first reading, the placement, and on each worker the flows, the plan and the hosts.
A pass over all flows takes 15 ns for each. It cannot be shared out, since each start is a running sum, and an incast's senders come from one running shuffle.

## The step

`verify` followed the sampled packets on one thread. The small step has 11,000 such rows, so the earlier profiles never saw it, and the whole one has about 12 million by proportion. The frames are now parsed on all cores, by the reader that the drop log had.
With 15 million rows, `verify` took 2.4 and 2.1 s against 5.2 and 5.9, in turn. The one thread that is left has 0.94 s of that. The one that follows the job's flows has 1.1 s.

| Also tried | Result |
|---|---|
| Eight digits at a time, in one word | No gain: 3.6 to 3.9 s of CPU against 3.5 to 3.7. Not kept. |
| The collectives' tables are checked beside the job's links | About 0.1 s, by the profile |
| The ledger's last reading runs beside the last results | 0.08 s for each 10 million flows, by the time stamps |
| From 10 million flows on, a partial table of percentiles is made beside the next epochs | It was a tenth of the coordinator's CPU time, and by proportion takes 2 s at once with 100 million. Not timed alone. |

The final percentiles still take 0.25 s for each 10 million flows, on one thread, since a mean's last bits follow the order that they leave.

## A sweep of 2,000 tiny runs

It has 186,005 files and folders, as in the release. They hold 0.28 GB, and take **0.79 GB** in blocks of 4 kB, against the aim of 0.7. A run takes 380 kB, of which 328 are the 82 files and folders that users read: 0.67 GB in all.
The least ledger, of two folders and five files, brings that to 0.73. The rest is the launch's survey, which is 20 kB in each record and could be shared, and the report. So the aim needs fewer of the hosts' files.

Starting it again took 27 s, with 41 s of CPU, since every run is audited anew for the report, at the lowest priority. Runs that are left to do begin after 4.2 s of CPU, which go to loading each combination and comparing it with its folder.
**That is not at once.** A third of the time parses `experiment.yaml`, eight times for each run. Remembering the audits would hide damage that came later, and was not built.
