# A standby overwrote files in a folder that held no run

Any folder with a `committed/` in it passed for a run's, and was refused only if it had a summary or a first manifest.
So a user's `flows.csv` there was replaced, and the folder's mode changed. A refusal also left `committed/lock` behind.

A folder with neither a run's record nor a term may now hold only what a standby leaves that is killed as it starts.
