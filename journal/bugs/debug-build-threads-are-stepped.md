# Two computing threads of a debug build took 30 times their native time

- **Found by:** a model's test of programs.
- **Cause:** Their counters lie in memory, so their registers recur, and each turn had about seven fruitless watches by single steps.
- **Fix:** None was needed any more. The README still listed it, but its script passed on be98bc9b.
- **Measured:** Five loops at `-O0` were run once each. Four took 0.96 to 1.83 s of CPU time side by side, and 1.07 to 1.77 one after the other. The fifth took 0.23 and 1.14.
