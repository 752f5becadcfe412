# On a standby's machine a program silently missed a file with an editor's name

- **Found by:** a model, by a table of uses of files.
- **How it showed:** The run completed with another digest.
- **Cause:** Such a file is in no listing, and the listing vouched for the miss.
- **Fix:** The launch pins the entry of all that listings leave out and guests may ask for, as it did for withheld files. So the standby serves the file, or stops and names it.
- **Test:** `test_a_standby_without_the_project_knows_what_no_listing_holds`.
- **Cost:** None.
