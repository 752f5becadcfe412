# A carriage return in an argument changed when the folder ran again

- **Found by:** a lead of the list, then shown by a test
- **How it showed:** The program got a blank in its place.
- **Cause:** It was written raw, and read as a line's end.
- **Fix:** Any value with a control character is written in double quotes, escaped.
- **Test:** `tests/e2e/inputs/test_stored_inputs.py`, `test_control_characters_in_arguments_are_stored_as_they_are`
- **Cost:** Not measured.
- **Fix, later:** So is a key, such as a variable's name. The test is `test_a_carriage_return_is_stored_in_the_name_of_a_variable`.
