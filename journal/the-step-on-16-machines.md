# The training step on 16 machines

**The questions, which one machine cannot answer.** It has no tunnels, and no delay that grows with the number of machines.

1. What does a bare exchange of the step's bytes take among 2 to 16 machines of eight cores? That times the rounds is the floor, and decides between fewer rounds and fewer machines.
2. Under the cut by planes, where does a window go, and how many links does it gain while cores pause?
3. How long does the whole step take, from launch to verified, and has it one machine's digest?
