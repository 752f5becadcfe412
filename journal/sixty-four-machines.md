# Where a round goes on 64 separate machines

**The questions, which 32 cores cannot answer.** Every case was slower on 64 machines than on 16. Workers on one machine have no latency, equal speeds, and no network that uses their cores,
and 16 machines do not show the fault. So each question takes 64 machines of four cores, and one for the coordinator.

1. How much of a round is ours, beside a bare exchange of the same frames? Is it the frames from everybody to everybody, the bodies that go apart, spinning, pinning, the repairs, or the shape?
2. With the changes, what do 64 machines gain over 16, and over abcc1e7c on the same machines?
