# A nice poller starved beside calls that cost nothing

- **Found by:** a model's test of [the fix for nice bystanders](nice-bystander-slows-handovers.md), which caused it.
- **How it showed:** With `call_cost: 0ns`, a poller of niceness 19 had no turn in a million rounds of two threads that passed a byte through pipes.
- **Cause:** It sat out until the others had had their time, and their calls took none.
- **Fix:** A turn that is sat out counts for at least what a fruitless call costs.
- **Test:** `test_a_nice_poller_gets_its_turns_beside_calls_that_are_free`
- **Cost:** None.
