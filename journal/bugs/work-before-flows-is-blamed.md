# Work before a host's flows is blamed for them

- **Found by:** a model's test of [the fix for missing warnings](cpu-limit-goes-unwarned.md), which caused it.
- **How it shows:** Pings that end 188 ms before the only flows draw the warning that the CPU limited those.
- **Cause:** The time under pressure is summed over the whole run, and divided by the time with flows.
- **Open:** No fix was tried. The earlier fix stays, since a missing warning is worse than a needless one.
- **Test:** Its script, which is expected to fail.
