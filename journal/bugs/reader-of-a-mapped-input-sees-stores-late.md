# A reader of a mapped input saw stores a microsecond late

- **Found by:** a model's reading of the code.
- **How it showed:** On counted cores, a process that had mapped a file before anybody wrote it saw each store after 1 µs, and not 24 ns.
- **Cause:** Its mapping became shared memory later, on a path that did not put its accesses in order.
- **Fix:** That path does so too.
- **Test:** `test_a_reader_that_mapped_an_input_before_it_was_written_sees_each_store_at_its_time` in `tests/e2e/execution/test_side_by_side.py`.
- **Cost:** None.

The reader may be up to one quantum ahead when the file is first opened for writing. Private mappings, of which POSIX promises nothing, stay out of the order, since every program that a run has built would be slowed.
