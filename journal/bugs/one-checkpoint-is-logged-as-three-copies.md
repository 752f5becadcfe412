# `events.log` counted a copy for each worker that shared a state folder

- **Found by:** a model's sweep on a real Slurm
- **How it showed:** `the checkpoint has 3 copies`, in two folders.
- **Cause:** Holders were counted, and not their disks.
- **Fix:** Disks are.
- **Test:** `tests/cluster/checkpoint_copier_test.cpp`, `workers_that_share_a_folder_hold_one_copy`
- **Cost:** None.
