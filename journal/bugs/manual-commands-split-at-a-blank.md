# Two of the manual's commands failed in a folder with a blank in its name

- **Found by:** a model, by a newcomer's evaluation, from the manual.
- **How it showed:** Exit status 2.
- **Cause:** `$PWD` lacked quotes.
- **Fix:** It has them.
- **Test:** `test_commands_work_in_a_folder_with_a_blank`.
- **Cost:** None.
