# Receives between tiny computations pass the limit on waits

- **Found by:** a check of what an earlier fix had left
- **How it showed:** A trace of 20,000 receives in turn, with 1 ns of computation after each, was refused.
- **Cause:** Each computation searches, postpones and copies a term for each of thousands of earlier flows, since their delays differ.
- **Fix:** [Computations are nodes](../traces.md#computations-that-the-host-resolves), so each has two waits. Before that, two trials failed:
  - Searching a long moment only when it has grown by an eighth, whatever its delays. The trace was still refused.
  - Also leaving the postponing and merging out of the count. The trace ran, in 4.6 s, but with 40,014 flows for its 20,000 messages: each delay gets a marker of its own.
    One of 60,000 receives had not ended after 25 s. So a refusal became a doubled load and a long wait.
- **Test:** `Goal.computations_between_receives_have_few_waits`
- **Cost:** None
