# What `rdrand` gave each thread followed the placement

- **Found by:** a model's reading of the code.
- **How it showed:** Four threads on four counted cores printed other numbers on each placement, and `replay` failed.
- **Cause:** All draw from one stream, and did so while ahead of the clock. Who came first depended on where a look ahead had ended.
- **Fix:** The thread pays for its instructions before it draws.
- **Test:** `test_threads_draw_by_rdrand_in_the_order_of_their_times` in `tests/e2e/execution/test_any_placement.py`.
- **Cost:** A counted `rdrand` may switch threads, as `rdtsc` does.
