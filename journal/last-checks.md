# The last checks of model 17

## Faults on separate machines

**The question, which one machine cannot answer.** Do a wave of power cuts, a partition and a takeover leave the undisturbed digest, when each machine has its own kernel, disk and network?
Processes on one machine share a page cache and a clock, and never sit out for the same reasons. The smallest cluster that answers it has 16 workers, a coordinator and a standby, of two cores each.
