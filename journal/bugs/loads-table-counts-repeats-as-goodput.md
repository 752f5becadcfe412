# `goodput_bytes` in `loads.csv` counted a UDP player's repeats

- **Found by:** a model's evaluation as a newcomer, checked against arithmetic.
- **How it showed:** The receiver of 7 MB had 17.6 MB, and each sender 29 kB.
- **Cause:** The column was the stack's raw count, which is only an input of the carried load.
- **Fix:** It now has the streams, other programs' datagrams and what the players report, or is empty. The raw counts, which `verify` needs, are `received_bytes` and `run_received_bytes`.
- **Test:** `tests/e2e/results/test_fates.py`, `test_both_tables_leave_out_a_players_repeats`.
- **Cost:** `run_goodput_bytes` has another name.
