# A program's escape codes reached the terminal

- **Found by:** a model's test of the operator's tools.
- **How it showed:** the last words of a failed program set the terminal's title and cleared the screen, with the reason. Paths and the names of variants could do the same.
- **Cause:** messages were printed as they were.
- **Fix:** all that may hold such text goes through `base/terminal.hpp`, which spells out control characters, as in `\x1b`.
- **Test:** `test_no_control_character_of_a_users_reaches_the_terminal`
- **Cost:** None. `replay` still passes on a program's own output as it is, and files keep the raw bytes.
- **Notes:** One filter on the two streams would also have caught the progress line's own codes, and that output.
