# ICMP errors that no program could read counted as goodput

- **Found by:** a model's sum of `goodput.csv` against the flows' bytes.
- **How it showed:** A sender had 556 bytes of goodput for each datagram that met a closed port. A host that was pinged had the requests' bytes.
- **Cause:** Any packet that was not dropped counted as read, also those that the stack uses itself.
- **Fix:** Of ICMP only replies to echoes count, by one rule for both stacks. The rest is the stack's own traffic, as acknowledgements are, even if a raw socket has a copy.
- **Test:** `test_of_icmp_only_the_replies_to_a_ping_are_goodput` in `tests/e2e/results/test_goodput.py`.
- **Cost:** None.
