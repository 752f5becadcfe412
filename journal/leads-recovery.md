# Leads on recovery and the standby

Suspicions that had no case, as of 6ecff5a6. A verdict comes from reading the code, unless it names a test. "Not examined" is no acquittal.

| Lead | Verdict |
|---|---|
| `plan_size` takes more machines than there are | A bug, [fixed](bugs/sizer-reads-past-its-machines.md) |
| Slowlight signals an id that it has reaped | Not in the launcher, a worker's siblings or the probe of mounts, which forget a child as they reap it. Guests are reaped on another thread, so a moment remains between the check and the signal. The two vanished processes are unexplained. |
| `restate_summary` shows `running` with `partial: false` | A bug, [fixed](bugs/resumed-summary-is-not-partial.md) |
| `LedgerReceiver::begin` reads the whole history in one job | True. Whether that drops a standby was not tried. |
| `Resumer::wait` demands all `--workers` | As documented for `resume`. After a takeover it was a bug, [fixed](bugs/takeover-waits-for-a-lost-worker.md) |
| `retreat` bars a size for good | True. It costs only speed. |
| `take_turn` turns a handler's exception into a lost peer | True, and the cause is named. Lack of memory is told apart. |
| `seal` takes over 2 GiB, which `unseal` calls damaged | A bug, [fixed](bugs/large-record-reads-as-damaged.md) |
| On NFS a link that was made may report failure | A bug, [fixed](bugs/own-link-taken-for-a-rival.md) |
| The Kubernetes manifest sets no grace | True: a hand-over of over 30 s ended as an ordinary failure. Workers now get 600 s. There was no Kubernetes to try it on. |
| A torn input reaches the standby | True, and fixed. No answer was wrong, since a takeover hashes each copy before it serves it. But the torn copy counted as sent, so once an epoch read the file, its commit was not whole on the standby. The sender now hashes a copy first. `Fork.a_standby_is_not_sent_a_torn_input_but_the_whole_one_when_an_epoch_reads_it` |
| A coordinator out of descriptors leaves `running` | True, with its limit lowered to 15 or 16 during a run, and fixed. Nothing was lost, and `status` said that the coordinator was gone. A run now holds four descriptors back for its closing tables and summary. `test_a_coordinator_that_runs_out_of_descriptors_says_so_in_the_summary` |
| A backup of two runs gave a false "committed twice"; a standby whose disk fills exits with 2; state stays after a takeover | Not examined |
| The coordinator's memory for each checkpoint; copies at 200 Mb/s; overload by results never raises a paced factor | Not examined |
| The Slurm script hides a refused worker's status | True, and fixed. The job's status was always the coordinator's, so no failure passed for success. But `srun` ended with 0, and the job held its nodes for `--join-timeout`. `test_a_job_whose_workers_are_refused_gives_up_its_nodes` |
