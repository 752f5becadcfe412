# Results had the hash of a private file that an argument named and no program read

- **Found by:** a model that read the fix and tried to break it on the real program.
- **How it showed:** The output folder stayed open, with the hash as the name of a copy.
- **Cause:** [The first fix](results-name-the-files-in-a-private-folder.md) went by guests' questions, but the launch copies such a file unasked.
- **Fix:** The launch's copies count too.
- **Test:** `test_a_private_file_that_only_an_argument_names_closes_the_results`.
- **Cost:** None.
