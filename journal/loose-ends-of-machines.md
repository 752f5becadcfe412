# Loose ends of machines

Failures of be98bc9b's workers that were seen once or twice, and what a second look found. All was run on four cores of a machine whose load was 50 to 150.

## Not reproduced

**A robbed worker died without a message, and a run of 16 with a robbed one committed nothing for 20 s.** We made eleven runs of 25 s, three of them on 16 workers and the rest on eight, each worker a machine of its own.
One worker at a time was stopped and continued, about 5,800 times in all, and six runs drew their shifts, of which there were over 200. No worker died, nothing was restored, and the longest gap between commits was 4.2 s.
Those runs had the fix of [a wait for a resting peer](bugs/timing-waits-for-a-resting-peer.md). That wait stands for a timeout and then costs a replay, so it may fit the second failure, but we cannot show that.

**A paused worker's connection closed after 2.6 s.** By the code, this was not the rule that gives a worker up after 2.6 s, which closes nothing and came later. A stopped process runs nothing, and the coordinator would have named silence.
So it was most likely sent SIGKILL, by the kernel or another user, at a load of over 200. That would explain the silent death too. Neither exit status was kept.

**Workers were lost with no fault, as they freed much memory.** That took three runs of 262,144 hosts at once, which we had no room for. With 32,768 hosts on two workers, the thread that sends heartbeats used under 0.2 s of CPU in the whole run, and its longest absence was spent runnable, not waiting for a lock.
It lasted up to 1.7 s, while other work had its core. So we suspect the crowded machine, and not the freeing.

## Left as they are

| What | Why |
|---|---|
| A `resume` that is killed before it restores is not counted | The count lives in the summary and the commits, which a `resume` must leave alone until it is certain not to be refused. `events.log` has its line once it has read the folder. |
| `--local 5000` for four hosts is not refused | More workers than hosts is allowed, and earlier releases ran it. Under a limit of 1,500 processes it now ends in 1.4 s and names that limit. Without one it was not tried. |
| `next_ns` is 4611686018427387 for a worker that sits out | The table says `idle`. In JSON a null would break scripts that take the minimum, so the manual now names the value. |
| Spreading by process ids ignores a worker's own threads | True of `ulimit -u`: a worker of one thread and one process needed about 17, and is reckoned at 8. A share that fails for it is now named, and then spread. |

## More seeds

After the fixes: 300 seeds of each of the partitions' simulations, 3,000 new ones of each test of the cluster's simulation, and 600 new ones of each test of capacities. None failed.
