# Work for which no thread could start lost what it owned

- **Found by:** the record check, which limited a coordinator's memory during a run.
- **How it showed:** the run reached its end, and aborted with `bad_function_call` and no tables.
- **Cause:** where a thread cannot start, libstdc++'s `std::async` falls back to a deferred call of the callable that it has already moved from. So `side_by_side` called an empty function. By reading, a worker would have dropped a piece of its fetched flows with no error. Injected failures did not reach that place, since an earlier one ended the attempt.
- **Fix:** `on_thread_or_later` shares the callable between the two tries, and every such call uses it.
- **Test:** `WithoutThreads` in `tests/base/side_by_side_test.cpp`.
- **Cost:** One allocation for each thread.
