# NSCC's collapse in a wide incast with trimming is the protocol's own

- **Found by:** the test of wide incasts.
- **How it showed:** Of 5,000 flows of 20 kB from 50 hosts into one link of 25 Gb/s, none had finished after 4 s.
- **Cause:** NSCC's window is at least a packet, and it repeats a trimmed packet at once. So each host sends at its link's rate. A header takes 102 bytes of the wire for a packet's 4,200, so those of 41 hosts fill the link, and they have strict priority.
- **The reference does the same.** uet-htsim at 65ea315 has that least window, and serves 100,000 headers for each packet of data. It counts no framing, so its `-trimsize 102` is our 64 bytes. It ran the same flows with `-linkspeed 25000 -sender_cc_only -sender_cc_algo nscc`:

| Senders | Its network | A header's bytes | Finished | Repeats |
|---|---|---|---|---|
| 50 | A fat tree of 128 | 102 | None in 100 ms, with 53 packets acknowledged | 3.8 million |
| 31 | One rack | 64 | All, in 47 ms | 0.7 million |

- **No fix:** A back-off would make `nscc` finish where the published protocol does not, which is the worse answer for a paper. Switches' `weights` bound the headers' share, and the manual says so.
- **Test:** `tests/e2e/baselines/test_wide_incast.py` holds `nscc` to both rows, and has it finish with equal weights.
