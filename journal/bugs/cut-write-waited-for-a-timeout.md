# A write whose key was deregistered waited for a timeout to fail

- **Found by:** reading `Nic::fail_if_unreadable` and its callers
- **How it shows:** under `dcqcn`, such a write on a pair without a timeout may never complete.
- **Cause:** it fails once all that was fetched is acknowledged, but only every fourth packet and a message's last asked for that.
- **Fix:** the last packet that can be sent asks too, as go-back-N already assumed.
- **Test:** `Vanishing.a_key_fails_a_long_write_without_a_timeout`
