# The report of a reused backup drew an earlier run's tables

- **Found by:** a model's test of backups.
- **The rest:** see [the account of its cause](reused-backup-enters-the-results.md).
