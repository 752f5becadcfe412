# A module that read a payload by its physical address got stale bytes

- **Found by:** a model's reading of the code.
- **How it showed:** `phys_to_virt(page_to_phys(page))` showed what the page had held before, in ten packets of ten.
- **Cause:** A page whose bytes are only noted has a second address, at which a read faults and stores them. `page_to_virt` gave that, but `__va` the first.
- **Fix:** In a module `__va`, and so `phys_to_virt` and `pfn_to_virt`, looks the page up. The kernel's own stays one addition, since none of its code reaches a payload so.
- **Test:** `test_a_module_that_reads_payloads_itself_sees_them_in_every_process` in `tests/e2e/linux/test_linux_shortcuts.py`.
- **Cost:** A call for each such conversion in a module.
