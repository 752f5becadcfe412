# A folder's `experiment.yaml` gave DCQCN's thresholds to switches that marked by their own code

- **Found by:** a model's reading of the code, and a random comparison of reruns.
- **How it showed:** With `.marks` in the ToRs alone, a rerun with any `--set` marked by both rules.
- **Cause:** The spines' default was written at the top of `switch`, where the ToRs inherited it at the next reading.
- **Fix:** [Defaults are worked out again](rerun-keeps-the-free-cpus-costs.md). For its reader, the file also says `ecn: off` for the switches whose code marks.
- **Test:** `test_a_resolved_file_gives_no_thresholds_to_switches_that_mark`.
- **Cost:** None.
