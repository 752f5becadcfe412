# `--set` of a sysctl to `null` left it in force

- **Found by:** a model's reading of the code.
- **How it showed:** The run that a sweep listed as `null` had the file's 1 ms, and not Linux's 200.
- **Cause:** `--set` made nested maps of a name that the file wrote with dots. The reader joined the two spellings only for values that were there.
- **Fix:** After each change the document joins the spellings of sysctls, of Linux's options, of modules' names and of `by_rate`'s rates. Sysctls get their whole names, and not nested maps, which would change the order in which they are set.
- **Test:** `ChangedFile.a_key_is_changed_in_any_of_its_spellings`.
- **Cost:** None.
