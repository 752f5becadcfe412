# Swift's base, where switches choose among unequal paths

Swift needs a packet's time in queues, which it takes as the round trip less a base. Under ECMP the NIC works the base out from the topology. Under flowlets, spraying or adaptive routing it cannot know
which way a packet went. Too low a base starves the flow, and too high a one starves the others. Five bugs in `bugs/swift-*` had this cause.

| Option | Result |
|---|---|
| The least round trip seen | A latecomer takes a standing queue for cable: 4, 4 and 89 Gb/s. |
| Soundings: short urgent packets that pass the queue, plus the time of a payload | That time depends on the way's rates. With the slowest's, three flows beside a 10 Gb/s path got 11, 11 and 76. With the quickest's, another seed gave 5, 5 and 88. |
| A fixed target by hops, as in the paper and htsim | Cured that case in a prototype, but gave 80, 9 and 9 over unequal cables. |
| **Each port adds the packet's wait to a field, and the base is the round trip less that** | 32.9, 31.6 and 33.2. Nothing is guessed, so soundings and three fields of a connection went. |

The field has four bytes, of nanoseconds. Eight, of picoseconds, would not fit beside a write's headers without shortening every payload. Each port adds the difference of two truncated times, so the error has no bias,
and a test finds it below 20 ns. Only connections whose ways differ have the field. Switches notice it by the test that they already make for traced packets, so no other packet pays, and the plain switch needs no exception.
The receiver copies the sum into its acknowledgement, which goes on collecting.

Under spraying the base changes with every acknowledgement, so a window's limit cannot follow it, and takes the slowest way's (`law_pipe_time`).

## What remains is the law's

Sixty seeds drew two ways of 25 to 400 Gb/s and 0.5 to 8 µs a link, three or four flows with starts up to 2 ms apart, and a routing. The first test demanded shares within 1.5, and two seeds missed that, for good.
That guess was wrong: Swift's target falls with the window, so flows in one queue get equal *windows*, and rates in the inverse ratio of their round trips.

| | Widest ratio of shares | That, over the ratio of round trips |
|---|---|---|
| Soundings | 1.74 | 1.38 |
| Waits | 1.58 | 1.13 |
| ECMP, where the base is exact | 1.49 | 1.16 |

A `rate` fault lengthens a packet's way without making the ways differ. The base does not follow it, so Swift takes that time for a queue, as a real one would.
