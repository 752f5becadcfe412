# A null state was not caught beyond 1 kB

- **Found by:** a model's reading of the code
- **How it showed:** Without `.port_state_bytes`, all ports shared a state among the globals.
- **Cause:** The calls gave a null pointer, which the sandbox knows only by a low address.
- **Fix:** `switch_port_state` and `switch_rack_state` fail the run by name.
- **Test:** `tests/e2e/switches/test_own_switch.py`, deed 7
- **Cost:** An index beyond `s->ports`, and a far field of `nic_find`'s null, are still caught only outside the memory.
