# Lone fragments were logged only if another came

- **Found by:** a model's comparison of the two stacks
- **How it showed:** They counted as delivered, or were logged at the time of a later arrival.
- **Cause:** There was no timer, so that a finished run would end.
- **Fix:** A timer runs while the host has programs: 30 s in IPv4, and Linux's 60 s in IPv6. A first try only left it out of `holds_unsent`, and runs still lasted a minute longer, since any timer keeps a run going.
- **Test:** `tests/e2e/ipv6/test_ipv6_stacks_agree.py`, `test_drawn_fragments...` and `test_a_lone_fragment...`
- **Cost:** A host whose programs have all ended still logs them only when another fragment comes.
