# Where a window goes on sixteen separate machines

**The question, which 32 cores cannot answer.** Workers on one machine have equal speeds, no latency, and no network that uses their cores. On 16 separate machines of four cores: how much faster is this build than
the release, which partition is each window's slowest and why, and how much of the exchange is ours? Sixteen is the least on which the reference has a pod for each machine.

**The second question.** The machines differed threefold in speed. Which probe at launch predicts that, how long does it last, and what does a move cost there?

**The third question.** What do the changes gain there, each against the same build without them, and where do the targets stand?
