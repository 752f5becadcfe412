# A packet socket's wrong IP checksum was mended

- **Found by:** a model's test of the sockets against the manual
- **How it showed:** A frame that no real network delivers was read.
- **Cause:** The field was overwritten unseen, which is right only for `IP_HDRINCL`.
- **Fix:** Unless it is zero it is checked, in a call and in a transmit ring.
- **Test:** `tests/e2e/dpdk/test_rings.py`, `test_a_frames_trailer...`
- **Cost:** A sum over the header.
