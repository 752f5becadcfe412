# A loop of only `pop` and `call` meets the watchdog on a counted CPU

- **Found by:** a model's test of programs.
- **Cause:** Translated code tests its budget at backward jumps, computed transfers and returns, but not at direct calls.
- **Tried:** The same test at each direct call that leads backward, in twelve lines. The case then passed.
  It adds six instructions, among them a taken branch, to every such call. The best of four alternating runs, on a crowded machine, went from 4.07 to 4.53 s for a recursive `fib(42)`, and from 2.24 to 2.38 for Python's `json`; the noise was larger than that.
  It also moves the place at which every counted program meets its signals. No compiler writes such a loop, so that was not kept.
- **Why not only in such loops:** Whether code stops must follow from the one instruction, since single steps, fragments and whole files must stop alike.
- **Test:** Its script, which is expected to fail.
