# Under Kubernetes, a standby that had taken over did not go on after its eviction

- **Found by:** the manifest's commands in sandboxes, with evictions and restarts
- **How it showed:** The new pod and all workers waited for a coordinator, and there was none.
- **Cause:** The pod always ran `slowlight standby`.
- **Fix:** It runs `resume` once its folder's `events.log` says that it took over. That line is synced, and a standby that only saw the run end does not write it.
- **Test:** `tests/e2e/cluster/test_kubernetes.py`, `test_the_standby_finishes_the_run_if_the_head_s_node_is_lost[True]`
- **Cost:** The image needs `grep`. Such a pod never follows again, so if the old head resumes first, the run has no standby. One that dies in the takeover, before that line, still needs a `resume` by hand.

`standby` itself could not resume: it stores neither the number of workers nor the policy, and the manual lets you start it on such a folder before a `resume` elsewhere.
