# Tests that had become less strict

A second model listed the tests that excused more than they once had. For each, we read what it demanded before and why that went. None of the restored demands showed a bug in the system.

| Test | Verdict | Why |
|---|---|---|
| `test_a_standby_takes_over_with_a_damaged_epoch…` | Restored | Every manifest of the lost coordinator survives byte for byte. |
| `test_a_standby_waits_for_room_for_its_term` | Restored | It runs to the end, and verifies. |
| The simulation's `Forget` | Replaced | It excuses lost copies only if the folder would hold the whole run after a power cut at that instant. A run that was refused before it began excuses nothing. |
| The simulation's two flipped bits | Replaced | Only the audit may fail such a run. Its resume is judged like any other. |
| `a_lost_folder_is_not_said_to_hold_one_of_two_histories` | Replaced | The schedules with differing reruns must now meet its case. |
| `retreats > 0` | Restored | It counts only the spreads that follow a shrink: 11 in 218 changes of size. |
| The fitness test of a worker that restarts | Restored | The idle one has its own case: the run goes on, and waits for it at the next start. |
| `partition_simulation.hpp` | Restored | The shape is read before the team runs on, so late orders count too. |
| `test_a_lone_flow_is_never_quicker…` | Restored | Ideals now ignore faults, so flows after one are held to the ideals of a network without those links. |
| Homa's unfinished requests | Restored | The exact rows, with and without a measured period. The stand-in prints them, since they no longer reach a file. |
| `tcp`'s carried bytes | Restored | A silent player's estimate is held to a millionth again. The thousandth is for one that reports bytes as it reads them. |
| `test_tcp_lets_no_flow_wait_for_a_syn…` | Restored | It runs by default too, with the outage moved to when that SYN is now sent. |
| `test_a_stronger_machine…` | Restored | The strong machine is drained, and comes back. |
| A robbed worker in a replay | Restored | It had failed when the replay was one long epoch. It now waits for 20 epochs, and not for 5 s. On four crowded cores it takes one to two minutes. |
| `costly_programs_that_pass…` | Restored | Two shifts at most |
| `a_hot_spot_that_moves_on…` | Replaced | The old scenario at the old price takes 5 shifts for 1, so the new test asks that they pay. The later half must also have fewer shifts than the first. |
| `a_finer_cut_s_costs…` | Restored | The figure is 1.32 and not 1, since the model now lets all work grow with the machines. |
| The fault tests' `--no-rebalance`; `assert_outlives_a_kill_and_a_move`; `test_threads_lose_their_cores…` | Restored | See below. Cuts between given workers still have all play, since one that sits out needs no links. |
| `time_freezes_in_an_outage` | Rightly changed | It had watched for 2.7 s, and a worker may be given up after 2. |
| `flows_are_what_the_guests_reported` | Rightly changed | Senders report too, and `test_fault_check.py` bounds that. |
| `test_all_take_part_if_the_first_team_lacks_memory` | Rightly changed | No team is tried that is known not to fit. `test_tight_machines.py` has one that fails. |
| `test_the_pods_finish_a_run…` | Rightly changed | It demands the restore on all 16, and a logged reason for each that is left out. |
| `test_a_summary_that_cannot_be_read_fails_the_sweep` | Rightly changed | The sweep's audit may be the one to name the file, and then more lines follow. |
| `test_joined_epochs_are_verified…`; `form_keeper_test.cpp` | Rightly changed | The pace only makes enough epochs, and the further seeds serve more demands. |
| `stopped_player` | Still loose | A real player is too large to keep. By hand, a run of be98bc9b with its own `transport` was refused by name, and left as it was. |
| `test_timing.py`; the sprayed `transport` | Not judged here | They go with their bugs. |

## Faults in the default mode

`test_losing_those_that_sit_out_needs_no_restore[cut]` once saw a clock move 50 µs in an outage. The test was wrong. It took the last `status` with the old count of recoveries for proof that the worker was not yet given up.
But that count comes from the commits, so it rises an epoch or more after the clocks rightly go on. Such an outage now ends with the 2 s that are always ridden out.

Reading found more tests that would have failed had their victim sat out, or been a spare: two waited for a restore, one for a disk's error to be noticed, and one cut off a worker that might have no partition. They now choose a victim that plays.
With `SLOWLIGHT_TEST_SHIFTS=3`, which draws teams, 23 cases of pauses, cuts, resets and disks passed.

That reading missed seven more, which then failed by chance. In each the run had done right.

| Test | What it took for granted | Now |
|---|---|---|
| `test_threads_lose_their_cores…` | That a worker's newest child is a guest | It kills a host's process, which [showed a hang](bugs/guest-killed-as-it-starts-hangs-the-run.md). |
| `test_many_workers_split_in_halves` | That no worker beyond the cut stays, though one that sits out may | Only one half works. If that is not whole, the test counts as an expected failure: it shows [an open bug](bugs/split-costs-a-sound-worker.md). |
| `test_a_recovery_does_not_wait_for_a_spare…` | That the slow spare answers the roll call | It must be passed over if it was called. |
| `test_losing_those_that_sit_out…` | That the first epoch's team lasts | The tests that strike the bench keep the team fixed. |
| `test_damage_to_a_file_that_no_table…` | That `partitions.csv` ends where `files.csv` says, though its last rows may come later | It damages the listed part. `verify` cannot vouch for the rest. |
| `test_many_separate_machines_are_levelled…` | That `partitions.csv` exists at the first commit | It waits for it. |
| `test_joined_epochs_are_verified…` | That all epochs are mended in one step | The steps add up to the same bounds. |

A second reader found these edits less strict than what they replaced:

- About 25 tests and helpers in `tests/e2e/recovery` and `tests/e2e/cluster` that strike a certain worker pass `--no-rebalance`. So only `tests/faults` has those faults in the default mode.
- The test of the slow spare would pass if spares were never called. Those of the bench miss a wrong remedy for a silent worker that sits out.
- `Pool.a_slower_machine_has_longer…` tests the slack of a loop that is counted, and no longer that of one which is not.
- `test_a_number_is_obeyed` excuses a worker that is left out as slow.
- `test_a_short_pause…` and `test_workers_freeze…` ask `status` again, so a live worker that it once calls unresponsive passes.
