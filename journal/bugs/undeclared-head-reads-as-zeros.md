# A switch that forgot `.reads_head` saw every port as 0

- **Found by:** a test of ordinary mistakes.
- **How it showed:** Code that chose uplinks by `source_port` sent all flows up one, and the job took 284 µs in place of 127, with no word.
- **Cause:** Packets carry their first bytes only if some switch asks for them, since that is dear. Otherwise those fields were zeros, which are valid values. A tag was likewise zeros without `.tags`, even if another switch had set it.
- **Fix:** A tag is shown whenever there is one. For the bytes, the code is built a second time with those fields in other places of the same struct. If the two differ, it uses them, and it is given `.reads_head`. Unused helpers and copies of a whole packet do not differ.
- **Not chosen:** Showing the bytes always would slow every own switch. Failing the run would refuse code that reads only messages, which always have them. A search of the source would be a guess.
- **Test:** `test_code_sees_the_bytes_that_it_reads_without_declaring_them` and the next, in `tests/e2e/switches/test_own_queues.py`.
- **Cost:** A switch's first build runs clang once or twice more. Code that reads the bytes of messages alone now pays for those of all packets. Code that reaches the fields by offsets of its own must still declare them.
