# A shift took a worker to over three times its share of memory

- **Found by:** a model's reading of the code, and then measuring
- **How it showed:** 1,170 MB beside 480 MB of guests, where 640 were due.
- **Cause:** All leaving pages were packed before any was sent, and then encoded into one letter. Only the takers' final shares were checked.
- **Fix:** Pages [leave as they are packed](../streamed-shifts.md), and a giver holds 48 MB of them at most. A shift is made only if each taker has room for a packed copy of what it takes.
- **Test:** `tests/e2e/cluster/test_tight_machines.py`, `test_a_worker_that_hands_on_its_hosts_holds_few_of_their_pages`
- **Cost:** A guest that is killed from outside while it is being packed is a failure at once, where it had first called off the shift.

A first fix sent each bundle as a letter of its own. A worker that took 480 MB and passed on 240 still held both, 770 MB. It now takes 568.
