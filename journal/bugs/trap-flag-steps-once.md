# A program's own trap flag gave one SIGTRAP

- **Found by:** a model's comparison with Linux.
- **How it showed:** 1 trap, where Linux gives 23.
- **Cause:** The flag was taken for a debugger's, which lasts one step.
- **Fix:** A thread keeps its own flag apart (`exec/own_trap_flag.hpp`). `pushf` and signal frames show it, and `popf`, `iret` and `sigreturn` set it.
- **Test:** `test_a_program_can_step_itself` and the next, in `tests/e2e/execution/test_instructions.py`.
- **Cost:** None.
- **Left as it is:** A call does not copy the flag to r11.
