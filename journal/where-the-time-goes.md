# Where the time goes

**The questions, which one machine cannot answer.**

1. In each window on 64 separate machines, when have half, nine tenths and all finished, and why was the last one last?
2. What does a bare program with the same bursts and bytes take on the same machines, on all and on the best of them?
3. Does a machine lose its cores together or one by one, and does it lose less if it uses fewer?
4. Does the whole reference end on 800 small machines, and how many of them should work?
