# Suspected differences of programs from Linux

A model that read the runtime named these. Each showed when a case of `tests/guests/corners.c` was run natively and emulated, and each is now a case of
`test_corners_agree_with_linux`. No cost was measured.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `busy_text` | A running program's file could be emptied, and one that was open for writing could be run | Nothing counted who runs or writes a file | A node counts both, and each excludes the other with `ETXTBSY` |
| `orphaned_group` | A stopped process whose shell had gone stayed stopped for ever | Groups were never orphaned | The exit that orphans a group with a stopped member sends `SIGHUP` and `SIGCONT`, and only `SIGSTOP` stops such a group |
| `lingering` | `SO_LINGER` held only in `close` | The other ways to close did not ask | `dup2`, `close_range` and `exec` linger too |
| `datagram_senders` | One sender's unread Unix datagrams blocked all others, and did not count toward another receiver | The receiver's whole queue was held against each sender's buffer | A message counts against its sender. A queue has a length too, or senders that come and go could fill the host |
| `sparse_file` | `du` gave a sparse file its whole size | `st_blocks` followed from the size | It is what the file counts toward the host's limit |
| `deleted_program` | `/proc/PID/exe` read `/NAME (deleted)` | A removed node had only its last name | It keeps its path while it is in use |
| `long_command_line` | Another process's `cmdline` ended at 4,096 bytes | Only a page was kept | All is kept |

The earlier leads on programs all showed, and have entries of their own: [the watchdog](watchdog-follows-machine.md),
[the CPU's maker](real-cpu-shows.md), [a private mapping](private-map-copies-file.md), [a failed run's end](failed-run-ends-by-wall-time.md) and
[a page suspected in error](constant-makes-page-suspect.md). None was refuted.

Three stressors of stress-ng 0.15.06 were suspected too, and were run for 20 operations each:

| Stressor | Outcome |
|---|---|
| `mremap` | Refuted: it completes, in 18 s against 10 s natively. |
| `sigpipe` | It retries a `clone` with `CLONE_SIGHAND` and no `CLONE_THREAD` for ever. That is not supported, gets `EINVAL`, and is listed. |
| `fsize` | It fails the run, since `RLIMIT_FSIZE` is not enforced, as the manual says. That is listed too. |
