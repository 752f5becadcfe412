# Under overlapping faults, a drop's reason followed their order

- **Found by:** a model's reading of the project's own records.
- **How it showed:** On a link that was down, some drops were logged as `link_loss` if a `loss` was listed first.
- **Cause:** The first fault in the list that lost a packet named it.
- **Fix:** `switch_down` outranks `link_down`, and both outrank `link_loss`.
- **Test:** `test_a_link_that_is_down_names_its_drops_in_any_order_of_faults` in `tests/e2e/results/test_counters.py`.
- **Cost:** None. The same packets are lost.
