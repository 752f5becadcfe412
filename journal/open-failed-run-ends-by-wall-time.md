# A failed run's results end at a commit that wall time chose

- **Found by:** a model's test of clients, in the last round.
- **How it shows:** when a program fails the run, what the other hosts wrote since the last commit is in neither `hosts/` nor `crash/`. The run says `aborted`.
- **Cause:** the epoch of the failure is never committed, because other hosts may have run beyond it, each as far as its placement let it.
- **Why it is open:** no fix has been tried yet. The coordinator could restore the last checkpoint, run to just before the failure and commit that, at the
  cost of a replay. Until then, run again with `stop` just before the failure's time.
