# A spin that counts its rounds meets the watchdog

- **Found by:** a lead from the manual's caveats.
- **How it shows:** `while (!flag) ++spins;` waits for another thread, and the run fails by `host.watchdog`.
- **Cause:** a turn ends only at a call, a `pause`, or in a loop that changes nothing.
- **What was tried:** finding such loops by single steps, which mended [those that change nothing](spin-wait-fails-run.md).
- **Why it is open:** here the count shows when the turn ended, so that must be the same on every machine. Only a count of all instructions gives that.
  The run fails by name, and gives no wrong result.
- **Other ways, weighed and not built:**
  - Ending the turn when a timer finds the loop, and setting the counter to a fixed value. Its value at the loop's start is lost by then, so the program would
    print a wrong count in a complete run.
  - Going back, and ending that turn after a fixed number of steps. Only a timer can ask for that, and it asks for a long computation too, on a slow machine
    alone. Results would follow the machine's speed.
  - Stepping after every call while another thread could run. That is exact, but a step costs as much as a hundred calls, and no number of steps is enough.
  - Having the patcher find such loops, and treat them as `pause`. It would have to decode every function, where it now decodes few, and could not see
    [generated code](spin-in-parallel-streams.md).
