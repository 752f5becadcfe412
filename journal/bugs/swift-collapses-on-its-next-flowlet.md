# Swift's base round trip outlived the path that it was measured on

- **Found by:** other inputs of three fixed bugs, tried by a model
- **How it showed:** Over two unequal paths, a connection's next flowlet took 6,366 µs for 865. A sprayed flow whose quick path failed took 12,843 µs for 3,403. A latecomer under flowlets kept 90 Gb/s and left the others 4 each.
  A lone sprayed flow also took 3,030 µs for 1,659, without any fault.
- **Cause:** The NIC does not know which path the switches chose. Earlier fixes went back and forth between two guesses. The quickest starves a flow on the slow path, and the slowest favours a latecomer, who never sees an empty queue.
  No guess can meet both, since data's delay alone does not tell cable from queue. And the least measurement was kept after its path was left.
- **Fix:** One rule, in `rdma/law_path.h`. Whenever the path may have changed, the value starts from the slowest, and only packets on the present path lower it. Short packets at the priority of replies measure that path past its queues.
  Selective repeat's margin for reordering still goes by the quickest of all paths. The four cases give 1,023 µs, 2,983 µs, 37, 31 and 31 Gb/s, and 1,659 µs. We take the rest of the first for Swift's additive increase.
- **Test:** `tests/e2e/baselines/test_chosen_paths.py`, beside all the earlier tests. Nine workloads under ECMP, and two of `nscc` under three routings, kept their times or shares for three seeds.
- **Cost:** At least two short packets for a flowlet of several packets, only where paths are unequal. Paths that differ in rate look alike to them, so a latecomer's value can be high by that difference in a packet's time.
