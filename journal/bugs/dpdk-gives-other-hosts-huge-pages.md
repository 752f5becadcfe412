# One DPDK host gave other hosts huge pages

- **Found by:** a model's reading of the code.
- **How it showed:** A host that another override named had 1,024 pages, and in a rerun every host had.
- **Cause:** The default of one kind of host was written into the widest layer, where later kinds took it for the user's.
- **Fix:** It is no longer written down. The costs, the only other defaults that differ among kinds, already stay `auto` then.
- **Test:** `ChangedFile.only_hosts_without_a_stack_get_huge_pages`.
- **Cost:** None.
