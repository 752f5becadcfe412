# Machines that came back stayed idle until a periodic checkpoint

- **Found by:** a partition on 64 machines, and then a model's reading of the code
- **How it showed:** A run stayed on one of four machines for as long as `--checkpoint-every` said.
- **Cause:** The move was asked for only when a checkpoint was due anyway.
- **Fix:** It is also made once the time that they would have saved equals its cost.
- **Test:** `tests/cluster/fitness_test.cpp`, `it_does_so_once_the_move_would_have_paid_though_no_checkpoint_is_due`
- **Cost:** At most one more checkpoint and restore for each return.
