# `status` shows a shorter history while a lost folder is rebuilt

- **Found by:** a model's check of the record under faults.
- **How it showed:** with the output folder lost and `--workers 1`, a worker that had been killed and replaced joined first. `status` showed its history until the holder of the rest joined.
- **Cause:** nothing that `resume` could reach knew of the later epochs.
- **Fix:** none is possible. That worker's disk is, byte for byte, what it would be had the run stopped when it was killed, and `resume` must go on in that case. To show nothing until a first commit would only put off the same smaller figure. The longer history is taken once it joins, and `--workers` makes `resume` wait for it.
- **Test:** `test_a_replaced_worker_waits_for_the_holder_of_the_lost_output_folder`, which is expected to fail with one worker.
- **Cost:** none.
