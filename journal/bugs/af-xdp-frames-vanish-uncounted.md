# Frames from AF_XDP that the card refused were counted nowhere

- **Found by:** a model's reading of the code
- **How it showed:** Of 16 frames, 8 beyond the MTU were neither sent nor in `unsent.csv`.
- **Cause:** Only marked buffers count, and `__dev_direct_xmit` passed neither place that marks them.
- **Fix:** It marks them too.
- **Test:** `tests/bpf/test_bpf_tools.py`, `test_af_xdp_sends_what_a_parent_stores_and_counts_what_the_card_refuses`
- **Cost:** None.
