# An outage aborted a run of `homa`

- **Found by:** a model's test of the baselines with HomaModule
- **How it showed:** A link that was down for 150 ms ended the run with "Connection timed out".
- **Cause:** The player took one call's error for the socket's.
- **Fix:** It sends that piece again. [The receiver counts it once](homa-aborts-at-a-repeated-request.md).
- **Test:** `tests/e2e/baselines/test_homa_player.py`. With 9edb958, flows end within 7 ms after an outage of 700 ms, and stay unfinished if it never ends.
- **Second fix:** If only a piece's reply was lost and `stop` cut its second copy, that part counted as carried twice: a partial message's label cannot be read.
  So the sender first asks whether the piece has come, and names the call that it has given up. No piece that has arrived is sent again.
- **Cost:** One more round trip after a timeout.
