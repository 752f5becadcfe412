# A spin that counts its rounds meets the watchdog

- **Found by:** a lead from the manual's caveats.
- **How it shows:** `while (!flag) ++spins;` waits for another thread, and the run fails by `host.watchdog`.
- **Cause:** a turn ends only at a call, a `pause`, or in a loop that changes nothing.
- **What was tried:** finding such loops by single steps, which mended [those that change nothing](bug-spin-wait-fails-run.md).
- **Why it is open:** here the count shows when the turn ended, so that must be the same on every machine. Only a count of all instructions gives that.
  The run fails by name, and gives no wrong result.
- **Java:** a loop of parallel streams meets the watchdog too, with the main thread in Java code. It ends rightly once the common pool has no workers, so it
  probably waits for one in such a spin. The loop itself was not identified.
