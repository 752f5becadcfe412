# An own NIC law's constructors ran at every hook, `lrand48` ignored its seed, and `lround` wrapped

- **Found by:** a review of the builder, by a model
- **How it showed:** A window that a constructor set never opened: 2.1 ms for 0.2. All NICs drew the same numbers. A rate of 50 Gb/s became −2³¹.
- **Cause:** wasm-ld wraps each export in the constructors unless the module calls them. Only two of the `drand48` family were replaced. WASI's library is built without the check of conversions.
- **Fix:** The first hook calls the constructors, under gdb too, where they never ran. `rdma/sandbox_library.h` has all the generators and conversions, and the builder wraps whatever it defines.
- **Test:** `tests/e2e/rdma/test_transport_mistakes.py`
- **Cost:** `drand48` now gives POSIX's numbers, and no longer follows `srand`.
