# `sctp`'s shares follow its buffers

- **Found by:** the grid of fair shares
- **How it showed:** Beside two senders of 100 Gb/s, one of 25 Gb/s got 0.48 of its share.
- **Cause:** Its send buffer held four round trips of its own link. Where the queue holds all such windows, they decide the shares.
- **Tried, and undone:** A send buffer of at least 4 MB, as TCP's has, gave shares of 0.96 to 1.04, and the same rows in 40 cells of the grid. We wrongly took that for no cost:
  it made [a lone flow overrun a slower link](sctp-lone-flow-overruns-a-slower-link.md), which is worse.
- **Test:** `tests/faults/known_bugs/baselines/sctp-shares-follow-its-buffers`, which is expected to fail.
- **Remains:** All of it. Also, a *receiver* of 25 Gb/s behind a shared queue of 2 MB gets 11.6 Gb/s. In 0.3.0, whose windows were nearer their floor of 64 KiB, it got 19.4.
  We tried receive buffers of 4 MB, and then buffers that follow the network's fastest NIC, which gave it 24.6. Both were undone: a lone flow of 5 MB to such a receiver then took up to 1.4 times its ideal time, for 1.05.
  In one recovery the library repeated at four times the rate of its acknowledgements, overflowed the queue again, and halved its window four times.
  Its limits on bursts and on fast retransmissions still left 1.12 and 1.18.
