# Under `hpcc`, flows beyond a paused host's ready ones wait 67 ms

- **Found by:** the test of [the nudge](long-pause-outlasts-ready-connections.md), with `hpcc` for `dcqcn`.
- **How it shows:** the slowest of 40 fresh flows of 1 MB takes 67,202 µs for 6,000, with or without the nudge.
- **Cause:** the flows find no queue pair. The answer to a nudge queued behind the flow's bytes, and the window was full.
- **Built, and not taken:** a nudged sender destroys its queue pair, makes it anew and sends the flow again. The slowest then takes 6,000 µs. It was not tried under loss or spraying. It needs the nudge, which [moves runs without a pause](nudges-are-dropped-without-a-pause.md), and is undone.
- **Open:** its script is in `tests/faults/known_bugs`.
