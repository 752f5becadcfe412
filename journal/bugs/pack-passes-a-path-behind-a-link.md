# `pack` passed a written path to which a link leads too

- **Found by:** [the fix that left it](pack-misses-a-written-path.md).
- **How it showed:** A script had `/home/me/lab/conf`, and the project a link to that folder. The pack was made, and its reader's run missed the file.
- **Cause:** The pins did not tell a path that a program gave from one that a link's text led it to. A search of the files alone had refused sound packs.
- **Fix:** The runtime records the first absolute path by which a program itself comes to each of the user's files. Behind a link, the files are searched only for those.
- **Test:** `test_so_is_one_to_which_a_link_leads_too` in `tests/e2e/sweeps/test_packed_files.py`. The drawn test beside it has the sound packs.
- **Cost:** One more question for each such file. A program that resolves the link itself, and also has the path in a comment, is refused.
