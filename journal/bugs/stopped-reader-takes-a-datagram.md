# On Linux's stack, a process that a packet had stopped went on receiving

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** With `F_SETSIG` of SIGSTOP, the stopped process took a datagram from another reader.
- **Cause:** A stop from within the kernel left it to the stopped thread to interrupt its call.
- **Fix:** Such calls are interrupted as soon as the kernel has run.
- **Test:** `test_a_reader_that_a_packet_has_stopped_takes_nothing` in `tests/e2e/programs/test_fine_print.py`.
- **Cost:** None.
