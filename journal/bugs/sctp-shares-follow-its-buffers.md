# `sctp`'s shares follow its buffers

- **Found by:** the grid of fair shares
- **How it showed:** Beside two senders of 100 Gb/s, one of 25 Gb/s got 0.48 of its share.
- **Cause:** Its send buffer held four round trips of its own link. Where the queue holds all such windows, they decide the shares.
- **Tried, and undone:** A send buffer of at least 4 MB, as TCP's has, gave shares of 0.96 to 1.04, and the same rows in 40 cells of the grid. We wrongly took that for no cost:
  it made [a lone flow overrun a slower link](sctp-lone-flow-overruns-a-slower-link.md), which is worse.
- **Also tried, and undone:** A *receiver* of 25 Gb/s behind a shared queue of 2 MB got 11.6 Gb/s. Receive buffers of 4 MB, or of four round trips at the fastest NIC, gave it 24.6,
  but a lone flow of 5 MB to it then took up to 1.4 times its ideal time. The library repeated at four times the rate of its acknowledgements, and halved its window four times.
- **Fix:** One buffer for all: two of the longest round trips at the fastest NIC, and at least 256 KiB. The slow sender gets 23.1 Gb/s. Of 22 patterns the least share is 0.72, for 0.48.
  Ten lone flows between unequal NICs took at most 1% longer than before.
- **Detours:** The listener's buffer covered the longest detour of the whole run, so an idle fault changed it. Raising it once the flow is known came too late:
  the handshake's window ends slow start, and a flow on a long detour had a slowdown of 1.55. With no receive limit at all, a lone flow at 800 Gb/s took 1.34 times too long, for 1.11.
  So the handshake alone has no limit: 1.12.
- **Test:** `tests/e2e/baselines/test_shares.py`
- **Cost:** One fast NIC or one long cable enlarges every buffer, so that flows elsewhere may fill their queues. Beside an idle long link, a flow at 800 Gb/s takes 1.17 times too long, for 1.11.
