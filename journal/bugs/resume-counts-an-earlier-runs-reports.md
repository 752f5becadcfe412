# `resume` of a reused backup counted an earlier run's retransmissions

- **Found by:** a model's test of backups.
- **The rest:** see [the account of its cause](reused-backup-enters-the-results.md).
