# A flipped bit in a packet's length is committed

- **Found by:** a model's test that flipped each field of a packet in a worker's memory.
- **How it showed:** a packet left with 34 bytes and arrived with 98. The run completed with another digest, and `verify` said that all held.
- **Cause:** a link's checksum covers a packet's identity and time only. `verify` did not compare a traced packet's length at a link's two ends.
- **Fix, in part:** `verify` compares them. **The run itself still commits such an epoch,** and only one packet in 4,096 is traced by default.
- **Test:** `test_a_row_is_not_its_own_witness`, with `grow_first_arrival`. The bug's script is expected to fail.
- **Cost:** none measured.

Adding the length to the links' checksums was not built. Their formula is documented and stored, and a stopped run of a release is compared with a fresh one.
Nor would it remove the cause: a flip in a switch's queue, a payload or a guest's memory passes any check at a link's ends. Only computing each epoch twice would catch all.
