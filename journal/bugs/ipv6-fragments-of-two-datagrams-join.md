# Fragments of two IPv6 datagrams were joined

- **Found by:** a model's reading of the code
- **How it showed:** After one lost fragment and 65,536 more datagrams, a Linux host read datagrams that were half one and half another.
- **Cause:** The model took IPv6's id of 32 bits from a counter of 16. Linux keeps a lone fragment for a minute, and has no limit on the distance in IPv6.
- **Fix:** A counter of 32 bits, which starts at a drawn value so that a restart repeats none. The model's receiver drops its own limit on the distance for IPv6, and keys by the whole source and the destination.
- **Test:** `tests/e2e/ipv6/test_ipv6_stacks_agree.py`, `test_the_models_fragment_ids_do_not_recur`
- **Cost:** None.
