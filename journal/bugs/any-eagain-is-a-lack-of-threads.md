# Any `EAGAIN` passed for a lack of threads

- **Found by:** a model that read the code.
- **How it showed:** a write to a full standard output that does not block ended with "cannot start a thread", advice on `ulimit -u`, and status 2.
- **Cause:** only the error's number was looked at.
- **Fix:** its text must be the standard library's bare one, or Asio's for a thread. Any other is shown as it is.
- **Test:** `Executor.only_a_threads_eagain_is_a_lack_of_threads`
- **Cost:** None.
