# A repeated fragment lost its whole datagram

- **Found by:** a model's comparison of the two stacks
- **How it showed:** Through netem's `duplicate`, the model read none of 20 datagrams.
- **Cause:** A repeat was taken for an overlap.
- **Fix:** As in Linux's `inet_frag_queue_insert`, a fragment that lies within a run of earlier ones is dropped alone.
- **Test:** `tests/e2e/ipv6/test_ipv6_stacks_agree.py`, `test_drawn_fragments...`, which compares the bytes and the drops of both stacks
- **Cost:** None.
