# A flow that waits for another, and goes to a paused host, waits 67 ms

- **Found by:** a test of [the nudge](long-pause-outlasts-ready-connections.md) with flows that have `after`.
- **How it shows:** behind 40 fresh flows of 1 MB, a flow of 1 kB takes 67,119 µs for about 1,000, with or without the nudge.
- **Cause:** its shared connection is made after the pause, so it finds no queue pair. Only a flow's own connection nudged.
- **Built, and not taken:** shared connections nudge too. The flow then takes 1,018 µs. It needs the nudge, which [moves runs without a pause](nudges-are-dropped-without-a-pause.md), and is undone.
- **Open:** its script is in `tests/faults/known_bugs`.
