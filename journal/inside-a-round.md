# Inside a round, on calm machines

**The question, which one machine cannot answer.** A pod of the reference is 9 core-ms of work a window here, and took 7 or 8 ms on a separate machine of four cores. Each window's slowest took 38.
What does each core do meanwhile: our work, the network's, page faults, sleep, or nothing because it was taken away? Sixteen machines with one pod each have the same windows as 64 with 16,384 hosts.

**The second question.** Which ways of waiting help on such machines: spinning throughout, trading no cores, spinning without `pause`, sending from one thread? They alternate every eight windows of one run.
