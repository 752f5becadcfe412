# HomaModule's clock ran 2.5 times too fast

- **Found by:** a model's run of the real module, whose metrics showed a `cpu_khz` of 1,000,000.
- **How it showed:** Under `link_mbps: 10000`, 20 MB took 6.6 ms, and now take 16.6. In `bench/linux_papers.py homa`, the 99th percentile of slowdown was 42.5 for flows of 100 kB to 1 MB, and is 17.8. The manual had drawn a wrong conclusion from that.
- **Cause:** The kernel's cycles count at 2.5 GHz, as `tsc_khz` says. Homa asks that only under `CONFIG_X86`, and otherwise takes a cycle for a nanosecond. It chooses nothing else by the architecture.
- **Fix:** A user's module is compiled with `CONFIG_X86` and `CONFIG_X86_64`. No structure that it shares with this kernel depends on either. `asm/tsc.h` and `asm/msr.h` give the clock to one that then includes them.
- **Test:** `test_a_module_that_chooses_by_the_architecture_learns_its_clocks_rate` in `tests/e2e/linux/test_linux_modules.py`.
- **Cost:** A portable module that includes other headers of x86 under those names no longer compiles, until its `Kbuild` has `ccflags-y += -UCONFIG_X86 -UCONFIG_X86_64`.

A kernel whose cycles were nanoseconds would have suited every module. But its `rdtsc` would no longer have been its programs', and that mistake is silent.
