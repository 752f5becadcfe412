# An edited `experiment.yaml` got the defaults of model 1

- **Found by:** reading
- **How it showed:** Without its `host` section, a run's resolved file ran with `uptime: 0s` and without HyStart.
- **Cause:** A resolved file was taken for model 1's if it lacked `host.stack`.
- **Fix:** Not if its first line names a later release. Beside that, the schema now takes a variant or scenario without changes, as `run` does.
- **Test:** `tests/e2e/traffic/test_experiment.py`, `test_a_resolved_file_without_its_host_section_has_todays_defaults` and the test after it
- **Cost:** None
