# A shift took a worker to over three times its share of memory

- **Found by:** a model's reading of the code, and then measuring
- **How it showed:** 1,170 MB beside 480 MB of guests.
- **Cause:** All leaving pages were encoded into one letter, and decoded from it. Only the takers' final shares were checked.
- **Fix:** Each bundle of pages is a letter of its own. A shift is made only if both ends have room for what changes hands twice.
- **Test:** `tests/e2e/cluster/test_tight_machines.py`, `test_a_worker_that_hands_on_its_hosts_holds_their_pages_only_once`
- **Cost:** A worker whose memory is over half full cannot hand on all its hosts by a shift.

The giver now takes 520 MB, and gives it back afterwards. But the case still fails its bound of 640 MB: one worker takes 480 MB and passes on 240 MB in the same shift, and holds both at once, 770 MB.
The check allows for that. Holding less would need the takers to ask for pages as they restore, which was not built.
