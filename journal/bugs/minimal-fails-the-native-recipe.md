# `minimal` did not run outside Slowlight as the manual says

- **Found by:** the manual's recipe, tried by a model with each bundled transport
- **How it showed:** On one machine the second process could not bind, and the first never exited. `--port` was refused.
- **Cause:** Every host had port 7000, and the loop had no end.
- **Fix:** On the loopback a host adds its index to the port. It takes `--port`, and where no run will end it, it exits after its flows and a second of silence.
  Elsewhere the port stays, since another would change ECMP's paths and collide with a second bundled player.
- **Test:** `tests/e2e/baselines/test_bundled_native.py`, `test_minimal_plays_on_one_machine_and_exits`
- **Cost:** The example is about 25 lines longer.
