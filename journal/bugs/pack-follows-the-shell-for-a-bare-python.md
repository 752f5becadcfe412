# A pack of a bare `python3` followed the shell

- **Found by:** trying other inputs on a fix
- **How it showed:** The pack gave other digests, and did not say why.
- **Cause:** Only a script's interpreter was guarded, not the program itself.
- **Fix:** `pack` refuses a program that the shell's own folders gave. A reader takes the standard folders' program, and asks the shell only for one that they lack, as earlier packs need.
- **Test:** `tests/e2e/sweeps/test_activated_environment.py`, `test_a_bare_program_is_packed_without_either_shell`
- **Cost:** Such a program must be named by its path before its sweep can be packed.
