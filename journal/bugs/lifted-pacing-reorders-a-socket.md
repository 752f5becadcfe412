# A socket that lifted its pacing overtook itself

- **Found by:** a model's test of the sockets against the manual
- **How it showed:** 40 later datagrams arrived before 39 earlier ones.
- **Cause:** Unpaced packets ignored those that still waited.
- **Fix:** They wait behind them.
- **Test:** `tests/e2e/sockets/test_pacing.py`
- **Cost:** A change of rate still does not reach packets that already wait, as it would under `fq`.
