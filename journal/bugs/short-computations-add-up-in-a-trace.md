# A trace of short computations grew later with each

- **Found by:** seeded traces of growing length, against a plain interpreter
- **How it showed:** 50 exchanges among four ranks, with computations of up to a quarter of a round trip, took 27.5 ms for 18.3, and the ideal was as wrong. Random traces of 30,000 steps were up to 2.1 ms late.
- **Cause:** A flow has one delay. Delays that differ by less than a round trip were all raised to the longest, and a marker cannot carry less than a round trip. Each is bounded for one flow, and adds up along a chain.
- **Fix:** The exact list gives each awaited flow its own delay, and each marker the time that it stands for. The bundled players, the ideals and `job_flows.csv` follow it. **A player that reads only `{flows}`** is late as before, since its columns cannot say more. That now shows against the ideal.
- **Why `{flows}` cannot be exact:** Let a flow begin at the later of *a* + *d* and *b*, where *a* and *b* are arrivals at its sender. A delay of *d* is late whenever *b* is last. Any other flow that follows *a* ends at that sender a round trip later at least, which is late if *d* is shorter. A marker from *a*'s sender does not follow *a*, so it is early whenever *a* queues, and hides what users measure.
- **Test:** `tests/e2e/traffic/test_long_traces.py`, and `Goal.by_the_exact_list_a_trace_of_any_length_is_on_time`
- **Cost:** A wait takes 16 bytes more while a file is read. Fewer terms are implied, so there can be more markers: two to five times as many in random traces with computations of a few microseconds, where `{flows}` alone is then up to 0.15% late, for 0.08%.
- **Since model 11:** The host resolves [the trace's own computations](../traces.md#computations-that-the-host-resolves), so every player is on time. The test is `Goal.seeded_traces_have_only_their_messages_and_mean_what_they_say`.
