# `MAP_HUGETLB` gave more huge pages than the host had

- **Found by:** a model's reading of the code
- **How it showed:** A host of 16 pages gave 200, and still had 16 free.
- **Cause:** Only files took from the pool.
- **Fix:** Shared anonymous memory takes from it while it lasts, and private mappings are counted from the processes' records. Touches are not seen, so a child's copy of private pages takes none, and `MAP_NORESERVE` reserves all the same. Holes cannot be punched.
- **Test:** `tests/e2e/dpdk/test_rings.py`, `test_anonymous_huge_pages_come_from_the_pool`
- **Cost:** Asking for huge pages walks the host's mappings.

## System V segments

- **Cause:** `shmget` ignored `SHM_HUGETLB`.
- **Fix:** Such a segment takes from the pool until it is gone, and is attached in whole huge pages. On a host without any it gets `ENOMEM`, as on Linux, and the summary names that.
- **Test:** `test_so_do_those_of_system_v_segments`, in the same file.
- **Cost:** A program that demands the flag now needs `host.huge_pages`.
