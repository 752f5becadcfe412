# XRC, memory windows and rate limits are refused, but not named in the summary

- **Found by:** a test of the verbs against the manual
- **How it shows:** `ibv_open_xrcd`, `ibv_alloc_mw` and `ibv_modify_qp_rate_limit` fail with `EOPNOTSUPP`, and `unsupported_calls` is empty.
- **Cause:** With the `hfi1` provider, the program's own libibverbs answers them. It makes no system call, so there is nothing for the runtime to see.
- **Not fixed.** Two ways were weighed, and neither was built. Another provider would bring its own queues in mapped memory, and so another device. Writing our own functions into the
  library's private table would depend on the layout of each version, and could corrupt a program for the sake of a note.
