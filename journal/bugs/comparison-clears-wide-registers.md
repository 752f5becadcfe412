# Comparing a payload cleared the upper halves of a guest's 512-bit registers

- **Found by:** reading [the change](../shorter-host-paths.md) that brought it. No release had it.
- **How it showed:** It needs a CPU that has AVX-512 without VAES, such as Skylake or Cascade Lake, and a guest that keeps values in `zmm0` to `zmm15` over a call that sends.
- **Cause:** There the runtime avoids AVX-512, and compared by AVX2. It put back 256 bits of each register that it borrowed, but those instructions clear the rest.
- **Fix:** Only AMD's CPUs without AVX-512 go by half lines. Others compare by SSE, as they did before.
- **Test:** `tests/nic/wide_test.cpp`, `a_cpu_whose_avx_512_is_left_to_guests_keeps_their_whole_registers`
- **Cost:** Intel's CPUs without VAES lose the wider comparison, which was never timed on them.
