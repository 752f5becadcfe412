# Reading many wide `host.overrides` took gigabytes

- **Found by:** a model, by a table of extreme values.
- **How it showed:** A file of 200 kB passed 2.5 GB, and ended with `std::bad_alloc`.
- **Cause:** Each pair of a host and an override is kept, and nothing limited them.
- **Fix:** The pairs have a stated limit of 16 million, as the links of faults have, and the entry that passes it is named.
- **Test:** `ChangedFile.too_many_overridden_hosts_are_refused`.
- **Cost:** Such a file is refused, though a large machine could read it before.
