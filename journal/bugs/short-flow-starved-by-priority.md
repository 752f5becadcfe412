# A short flow of `transport` could wait for the end of a long one

In web search on 16 sprayed hosts with no loss, one flow of 240 had a slowdown of 27, and 1.25 with model 5's guest. It ended together with a flow of 28 MB from the same sender.

Priorities go by rank, and ranks change. A short flow sent some packets while it was second. Once it had sent all, the long flow became first, and kept a queue of higher priority filled for ever after.
Model 5's guest hid that by repeating whatever was late.

- **In the sender's NIC.** A flow now waits until packets of lower priority have left, unless it is new.
- **At the receiver's switch.** The receiver knows the lowest priority at which each flow may still have packets on their way, and gives no longer flow a higher one.

| Worst slowdown of 60 short flows beside a long one | Before | With the first rule | With both |
|---|---|---|---|
| They share a sender | 71 | Under 8 | Under 8 |
| They share a receiver | 93 | 114 | Under 8 |

Over 80 ms of web search on 16 hosts, one seed, as mean and 99th percentile:

| | Model 5's guest | Before | Now |
|---|---|---|---|
| 70%, sprayed, deep buffers | 1.52, 6.5 | 1.56, 7.0 | 1.53, 6.3 |
| 70%, ECMP | 1.57, 7.2 | 1.63, 7.6 | 1.60, 7.2 |
| 40%, sprayed, 1% loss at one switch | 1.74, 7.5 | 1.71, 6.8 | 1.68, 6.2 |
| 40%, ECMP, 5% loss | 3.80, 24.8 | 3.29, 18.3 | 3.18, 16.5 |
