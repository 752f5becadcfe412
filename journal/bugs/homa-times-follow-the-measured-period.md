# `traffic.measure` moved Homa's packets, and its carried load was still low

- **Found by:** a model's test of the fix of `homa-carried-load-low`
- **How it showed:** `traffic.measure.from` gave another digest and other flow times. An incast that `stop` cut carried 0 bytes of 2.39 MB of goodput.
- **Cause:** The player woke at both edges of the period to ask the module for partial messages, which takes virtual time. It did not ask at SIGTERM.
  Its copy of `homa_rpc_info` also had a word too many, so it took a message's remainder for what had come, and misread all later messages. The run's bounds had hidden that.
- **Fix:** The player knows nothing of the period. It asks once, after the run's end, and writes `run,BYTES` to `carried.csv`. The run gives the period the same share of its goodput.
  Looking at fixed intervals was rejected, since it would load the baseline's CPU.
- **Test:** `tests/e2e/results/test_whole_run_reports.py` has the run's side. CI lacks HomaModule's source. With 9edb958, the incast carries 2.36 MB, and 14 runs of incasts, a permutation, Hadoop and web search
  carry 1.4% to 1.6% less than their goodput. Five pairs that differ only in `traffic.measure`, one with a counted CPU, have one digest each.
- **Cost:** For a part of the run, the figure assumes that headers and repeats have the same share there as in the whole. It is null if that takes out over a tenth, or may be if a UDP player shares the host.
