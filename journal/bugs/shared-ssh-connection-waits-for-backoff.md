# With `ControlMaster`, a cut during the upload still waited for TCP's back-off

- **Found by:** a fault test with a real sshd, by a model.
- **How it showed:** after a cut of about a minute, the worker joined 50 s after it had healed, and within 6 s without a shared connection. No result was wrong.
- **Cause:** the launcher [ends the login](cut-during-upload-waits-for-backoff.md), but that is only a client. The next went through the same master, whose connection backs off.
- **Fix:** our logins pass `ControlMaster=no`, so they open no shared connection of their own. If the user has one open and a login stalls, a probe runs `true` by a connection of its own, beside the next logins.
  Once that works, a login that is still unanswered is ended, and the next one alone goes past the master. The probe tries again only while ssh's words speak of the network. After any other failure that machine is not probed again.
- **Rejected:** `ControlPath=none` throughout locks out those whose master holds a second factor, and its failed logins may get them banned. `ssh -O exit` ends the user's other sessions too.
  Taking the two ways by turns keeps the wait, since the shared way's turn doubles. We had thought that nothing tells a refusal from a cut, as ssh exits with 255 for both. Its words do, and with the two ways side by side, words that we do not know cost only the old wait.
- **Tests:** `Launcher.goes_past_a_shared_connection_as_soon_as_the_cut_heals`, `keeps_to_a_shared_connection_that_is_the_only_way_in`, and `tests/e2e/cluster/test_ssh.py`.
  With a real sshd and a cut of 70 s, the run was complete 2 s after it healed, and 32 s after without the fix. An sshd that took no new login logged one refusal, and the run completed through the master.
- **Cost:** a machine that needs a second factor sees one refused login in a run, and only after a stall. A shared connection to a jump host is not gone past, since ssh gives that hop none of our options.
