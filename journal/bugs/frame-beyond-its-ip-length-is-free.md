# Bytes beyond a frame's IP length took no time

- **Found by:** a model's reading of the code
- **How it showed:** A DPDK port counted 1.2 Tb/s on a link of 100 Gb/s.
- **Cause:** The card and the packet sockets sent as many bytes as the IP header states.
- **Fix:** They send the whole frame, but for the padding to Ethernet's least. A driver receives it whole, and checksums cover the packet alone.
- **Test:** `tests/netstack/card_test.cpp`, `what_follows_the_packet...`, and `tests/e2e/dpdk/test_rings.py`, `test_a_frames_trailer...`
- **Cost:** Such a frame counts against the MTU with its whole length.
