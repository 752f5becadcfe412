# `sfq` overflowed under a blocking writer

- **Found by:** a model's reading of the code
- **How it showed:** 1,566 of 20,000 datagrams arrived on an empty network.
- **Cause:** The send buffer was raised tenfold under every qdisc, but the limits of only four.
- **Fix:** The FIFOs' limits are raised too. Under any other qdisc the send buffer stays Linux's: `sfq` cannot hold over 127 packets of a flow.
- **Test:** `tests/e2e/linux/test_linux_qdisc_limits.py`
- **Cost:** Under such a qdisc one UDP socket may not fill a fast link, as on a real host. A qdisc that a program sets with `tc` still meets the raised buffer.
