# `mprotect` made a read-only System V attachment writable

- **Found by:** a tester, comparing with Linux
- **How it showed:** It succeeded where Linux gives `EACCES`.
- **Cause:** Only the segment's file was asked, which all attachments share.
- **Fix:** The mapping remembers `SHM_RDONLY`.
- **Test:** `tests/guests/memory_calls.c`, the case of System V segments
- **Cost:** None.
- **Also seen:** The test first changed one page. Linux then counts each piece in `shm_nattch`, even once they are alike again, and Slowlight does not. That difference remains.
- **What remains is shown by:** `tests/faults/known_bugs/programs/shm-nattch-misses-pieces`
