# With `ControlMaster`, a cut during the upload still waits for TCP's back-off

- **Found by:** a fault test with a real sshd, by a model.
- **How it shows:** after a cut of about a minute, the worker joined 50 s after it had healed, and within 6 s without a shared connection. No result is wrong.
- **Cause:** the launcher [ends the login](cut-during-upload-waits-for-backoff.md), but that is only a client. The next goes through the same master, whose connection backs off.
- **What is fixed:** our logins pass `ControlMaster=no`, so under `ControlMaster auto` they open no shared connection of their own (`tests/e2e/cluster/test_ssh.py`). Each worker of one machine now logs in by itself.
- **Why it is open** for a connection that the user has opened: neither remedy is safe, so neither was built. `ControlPath=none` locks out those whose master holds a second factor, and its failed logins may get them banned.
  `ssh -O exit` ends the user's other sessions too. Ending an [unanswered login](machine-lost-during-login-aborts-run.md) does not help, as the next takes the same way.
  Trying `ControlPath=none` once after a stall would be safe, but ssh exits with 255 both for a refused login and for a cut that still lasts, so nothing says which way to go on.
  To take the two ways by turns needs no such sign, and would pass the script's short cut. But in a long one the shared way's turn lasts a minute and then two, since the patience doubles, so the wait would stay. That was not built either.
- **Test:** `tests/faults/known_bugs/shared-ssh-connection-waits-for-backoff.sh`. It fails in 47 s, and passes in 35 s with `CONTROL=1`.
