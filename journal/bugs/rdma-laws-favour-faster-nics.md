# `dcqcn` and `nscc` favour faster NICs

- **Found by:** `bench/baseline_shares.py` with the seeds 5 to 7, after [the like fix for HPCC](hpcc-favours-faster-nics.md).
- **How it shows:** among NICs of very different rates, in runs of 40 ms, `dcqcn` gives flows 0.28 to 2.23 times their fair share, and `nscc` 0.46 to 1.53.
- **Cause:** in part, the default increases follow each NIC's own rate. The rest is not known.
- **What failed:** equal increases, as for HPCC. `dcqcn`'s shares were then from 0.42 to 1.98 at 40 ms, though from 0.91 to 1.04 at 400, and `nscc` still gave one flow 0.46.
- **Test:** its script in `tests/faults/known_bugs`, which is expected to fail.
