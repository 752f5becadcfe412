# A program on the PATH gave two digests with one identity

- **Found by:** a model, after the same fault in the bundled guests.
- **How it showed:** The same script, found in `a/bin` and in `b/bin`, printed its `$0` and `$PATH`. The digests differed and the identities did not.
  A program need not look: libc copies the folder's name into the heap, so its length can move a later `brk`.
- **Cause:** The identity named a found program by its entry in `programs`, to let it move, though guests were told its real path.
- **Fix:** From model 7 on, that path is a part of the identity, unless the program is a bundled guest. Earlier models' identities stay as they were.
  So a sweep no longer goes on once such a program has moved. One that is named by a path from the experiment's folder still moves with it.
- **Not chosen:** Telling it one fixed place, as with bundled guests. A virtual environment's scripts and `pyvenv.cfg` name their real place, and must find it.
- **Test:** `test_a_program_on_the_path_knows_its_place_so_that_is_in_the_identity`. The test before it had asserted the wrong rule, that the two identities are equal.
