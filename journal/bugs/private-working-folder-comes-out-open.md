# Files of a private working folder came out open to every user

- **Found by:** a model's reading of the code.
- **How it showed:** A file to which a program appended was open to all in `hosts/` and in the segments.
- **Cause:** Modes were recorded for all folders below the working folder, but not for itself. Only the experiment's file closed the results.
- **Fix:** The experiment's folder closes them too. A program's own `chmod 700 .` is recorded, and reaches its host's folder.
- **Test:** `test_a_closed_working_folder_closes_the_results` and `test_what_a_program_closes_is_in_no_open_record`.
- **Cost:** None.
