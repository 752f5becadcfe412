# `pack` gave advice that did not fit a name which was only listed

- **Found by:** a model's test of [a fix](pack-drops-the-names-beside-a-python-script.md).
- **How it showed:** A folder with the user's name lay beside a Python script. `pack` said to reach it through a link, though no program used it.
- **Cause:** One message served all paths.
- **Fix:** It says to `hide` that folder. Hiding the name alone would put it into the packed settings. The refusal stays: without the name the pack's runs would list something else, and with it the pack would name its author.
- **Test:** `test_a_neighbour_that_has_the_users_name_is_to_be_hidden` in `tests/e2e/sweeps/test_packed_files.py`.
- **Cost:** None.
