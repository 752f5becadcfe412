# Running on the calm machines

**The questions, which one machine cannot answer.** [A quarter of 64 machines lose their cores to the hypervisor](sixty-four-machines.md), and a machine that is idle loses nothing.

1. Does a light probe on an idle machine foretell how it will fare under load? For how long does a machine stay calm, or robbed?
2. With machines chosen by that, what do 64 gain over 16?
3. Do a wave, a power cut and a partition leave the undisturbed digest on separate machines, while some sit out?
