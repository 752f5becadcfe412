# With `--set` for the program, the sockets' delays were accepted without effect

- **Found by:** a model's test of [the fix for sweeps over rivals](sweep-over-rivals-refuses-shared-host.md), which caused it.
- **How it showed:** `sweep --set programs.0.run.0=rdma --vary host.tx_delay=1us,50us` gave a flat line and no warning. So did `run: ["{player}", ...]` with `vars: {player: rdma}`.
- **Cause:** Every override of the program passed for a varied one. The file's own word for the program counted as a rival too, even if no run used it.
- **Fix:** A sweep marks all that it varies, where it marked only removals. The file's other programs count only if it has variants or scenarios, or if `programs` or `vars` are varied.
- **Test:** `test_the_sockets_delays_are_refused_however_the_player_is_named`. The earlier test let `run --set` stand for a sweep, and now runs one.
- **Cost:** To run one `rdma` row of a sweep over rivals again, give its `experiment.yaml`: the same `--set` by itself is refused.
- **Notes:** A file with variants is still judged by all the programs that it names, whatever `--set` does to them.
