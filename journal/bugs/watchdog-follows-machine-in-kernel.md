# In Linux's stack the watchdog follows the real machine

- **Found by:** a model's test of modules.
- **Cause:** The default kernel runs natively and counts nothing, so only its real time can be seen. [The older account](watchdog-follows-machine.md) says why no other rule will do without a count.
- **Weighed, and not built:**
  - Counting as the counted kernel does adds a load and a store to every straight run, in all runs on Linux's stack.
  - Letting the machine give up, as it does for programs, blames nobody. But a module's endless loop would then take twenty minutes and not 30 s, and leave no backtrace and nothing to replay.
  - Equal registers and memory at two samples would prove a loop endless, but not one that counts.
- **Test:** Its script, which is expected to fail.
