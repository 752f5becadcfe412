# A slow reader's `loads.csv` and `goodput.csv` differed by 13%

- **Found by:** a model's test of the tables.
- **The rest:** see [the account of its cause](late-readers-load-is-off.md).
