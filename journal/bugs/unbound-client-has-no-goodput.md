# Beside a UDP player, a client that did not bind had no goodput

- **Found by:** a model's reading of the project's own records.
- **How it showed:** It read 100,000 bytes, of which the table had none.
- **Cause:** Ports were noted from the arguments of `bind` and `connect`, and all other UDP was the player's.
- **Fix:** On a host with players and other programs, a UDP socket is asked for its port after each call that can give it one, and gives it back when it closes. An arrival belongs to the port's holder, or else to those with a socket of its protocol. If both kinds hold it, the cell is empty.
- **Test:** `tests/e2e/results/test_fates.py`, `test_a_client_beside_a_player_has_what_it_read`, on both stacks.
- **Cost:** On Linux's stack and a counted CPU, such a socket pays for a `getsockname`, whatever is measured.
