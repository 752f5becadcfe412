# `--machines` forwarded the user's ssh agent to every worker's machine

- **Found by:** a model's reading of the code.
- **How it showed:** With `ForwardAgent yes`, root on a worker's machine could use the user's keys for the whole run.
- **Cause:** `ClearAllForwardings` covers ports only.
- **Fix:** The logins also turn off the agent, Kerberos tickets and tunnels. `SessionType` and `StdinNull` are not overridden: ssh before 8.7 refuses those options, and a worker that they keep from starting is named.
- **Test:** `test_no_worker_gets_the_users_agent`.
- **Cost:** A standby that starts lost workers needs a key on its own machine, as it did once the coordinator's login had ended.
