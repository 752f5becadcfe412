# `pack` took the stock kernel out of the user's cache

- **Found by:** a model, by a newcomer's evaluation, from the manual.
- **How it showed:** The pack held a GPL binary under the cache's path, or was refused for the user's name.
- **Cause:** Every file below the project's first folder was taken for the user's, but for bundled guests and Python.
- **Fix:** What Slowlight built is the reader's to build.
- **Test:** `test_a_pack_holds_no_kernel`.
- **Cost:** None.
