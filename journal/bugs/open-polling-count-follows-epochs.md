# The summary's count of an RDMA poller's calls follows where epochs end

- **Found by:** the record check, which compares every key of the summary with an undisturbed run's.
- **How it showed:** a host's `calls` under `polling` was 3,416 in one run and 14,588 in another, with one digest. abcc1e7c gives one count.
- **Cause:** the figure counts the calls that were really made. Without skipping it is the same in every run, so which rounds are skipped must depend on the horizons. Turning off `nic_shortcuts`, `quanta` or `dozing` does not help. The place was not found.
- **Test:** `tests/faults/known_bugs/programs/polling-count-follows-epochs`.
