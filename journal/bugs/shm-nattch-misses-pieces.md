# `shm_nattch` missed pieces that were alike again

- **Found by:** a comparison with Linux
- **How it showed:** After `mprotect` had cut an attachment and made the pieces alike again, `shm_nattch` was 1 for 2.
- **Cause:** Alike neighbours were always joined. Linux never makes one of two pieces of an attachment.
- **Fix:** A piece that changes gets a number of its own, which keeps it apart. A part of a piece may still pass to its neighbour, as in recent kernels.
- **Test:** `tests/guests/memory_calls.c`, `segments`, natively and emulated
- **Cost:** None
