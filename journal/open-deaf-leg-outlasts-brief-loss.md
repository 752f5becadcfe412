# After a brief loss of long packets, the run stands for up to 2 s more

- **Found by:** a reading of the fix of [large-packets-lost-under-timeout](bug-large-packets-lost-under-timeout.md), which brought it, and then a fault test, by a model.
- **How it shows:** After about one in seven losses that last 1 s, the next commit takes 1.5 to 2 s, where the manual says one. There is no recovery.
- **Likely cause, not traced:** The accepting end turns deaf just as the path heals, and the idle dialer notices only at its next probe.
- **State:** No fix has been tried. The earlier fix stays, since without it such a loss of 7 s cost a recovery.
- **Test:** `tests/faults/known_bugs/deaf-leg-outlasts-brief-loss.sh`
