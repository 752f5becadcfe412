# A replay never moved work off a slow machine

- **Found by:** power cuts in a run of 65,536 hosts on 64 machines, and then a model's reading of the code
- **How it showed:** There 9 s of work took 27 s to replay.
- **Cause:** Only epochs of new work were shown to the planner.
- **Fix:** A replay's epochs are shown to it too, for shifts alone, since a move would start the replay again.
- **Test:** `tests/e2e/cluster/test_shifts.py`, `test_a_replay_shifts_too`, with drawn shifts, `test_a_replay_moves_work_off_a_robbed_machine_too`, and the simulation
- **Cost:** A replayed epoch must end where it did, so it cannot be cut short. With a twentieth of its core, a worker lost its work after 20 s.
