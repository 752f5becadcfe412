# A queue's count of bytes wrapped round at 4 GiB

- **Found by:** a model's reading of the code for narrow integers.
- **How it showed:** A peak of 4.64 GB was reported as 4.29.
- **Cause:** Beside slowed links, a switch could hold more than its buffer, whose limit is what keeps the count within 32 bits.
- **Fix:** [It no longer can](slowed-link-overfills-the-buffer.md). The counts are as narrow as they were.
- **Test:** That bug's. This case's script now gives a peak of 32 MB in both tables.
- **Cost:** None.
