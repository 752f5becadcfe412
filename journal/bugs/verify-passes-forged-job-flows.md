# `verify` passed edits of `job_flows.csv` whose hash was forged too

- **Found by:** a model that changed one cell at a time, and mended `files.csv`.
- **How it showed:** 36 of 36 edits of `latency_ns` passed, 16 of 19 of `earliest_ns`, and 7 of 27 of `after`.
- **Cause:** the first two were held only to loose bounds, and to the job's ideal time, which few rows decide. `after` had only to share a host with the flow.
- **Fix:** the caller of `verify` makes the flows of the stored experiment again, with their waits and ideal times. The two times must be equal to those. `after` must be awaited, with its delay, or be what held up the flow's entry into its collective. Of a flow that no report released, it must be the awaited one that was done last.
- **Test:** `test_ideal_times_and_waits_are_held_to_the_experiment`
- **Cost:** Two more threads draw and time all flows up to the last of a job. This one check shares the run's code, so it finds edits, but no mistake of that code.
- **Notes:** To find the times from `links.csv.zst` alone would take a second survey of the paths, with their cuts and RDMA's packet sizes. Bounds instead are what let the edits pass.
  Still unchecked: folders of earlier models, whose ideals differ; which flow held up a trace's, through a busy processor; and which of several awaited flows came last, if `flows.csv` has the other end's report.
