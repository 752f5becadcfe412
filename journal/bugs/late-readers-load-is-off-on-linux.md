# On Linux's stack, a player that read late had a wrong carried load

- **Found by:** [the fix for the model's stack](late-readers-load-is-off.md), which left it.
- **How it showed:** on a counted CPU `loads.csv` had 12% less than `goodput.csv`, with `late_bytes` of 0. So could a user's TCP player without a row of `framing`, on either stack.
- **Cause:** the kernel does not say when a datagram leaves its socket, and nothing counted when a stream was read.
- **Fix:** the runtime sums what comes to each of a player's UDP ports before the period and in it, and takes off what each call returns. By port, a socket for loopback has nothing to take. It counts datagrams too, so that a read which cuts one short leaves nothing over. For streams it compares what came in the period with what calls returned in it. Both give `late_bytes`.
- **Not taken:** a hook where the kernel frees a datagram would be exact, but is one more wrapper in the port. A row of `framing` for datagrams mends no user's player.
- **Test:** `test_a_player_that_reads_late_gives_no_loads` and `test_an_own_player_that_reads_late_gives_no_load` in `tests/e2e/results/test_fates.py`.
- **Cost:** two searches of a short list for each datagram on Linux, and an addition for each read of a stream. Asking the kernel for a socket's port used to be charged to a counted CPU, and is now free. On Linux, a TCP player without `framing` that also reads over loopback may lose its figure.
