# Two players of one class aborted the run

- **Found by:** a tester's check of results against the manual
- **How it showed:** Exit 1 at the first duplicate row of `completions.csv`.
- **Cause:** Only whether some program played a class was checked. A first fix refused two that both name it.
- **Fix:** Two without `classes` are refused too, if both are bundled or they are the same command. **Not refused:** a user's program beside another, since a sender and a receiver, or a player and an observer, may share a list. The duplicate's message now names `classes`.
- **Why that is not known at load:** `./own {index} {flows}` is the same entry whether it plays or only reads the list, which the test below does with `cp`. Only its reports tell, and the first duplicate fails the run, so no figure is wrong.
- **Test:** `tests/e2e/traffic/test_as_written.py`, `test_each_flow_has_one_player`
- **Cost:** None
- **So that is the rule,** and `test_an_own_player_beside_another_of_its_class_fails_by_name` holds it.
