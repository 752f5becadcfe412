# The whole run of 65,536 hosts

**The questions, which one machine cannot answer.** Workers on one machine share their cores' fate, and have no network that uses those cores. So each takes 64 machines of four cores, and a coordinator of eight.

1. What do warm cores, working ahead, levelling and dealt racks each gain alone?
2. Do our own spinning and traffic provoke the hosts that take the cores?
3. How long does the whole run take, beside be98bc9b and a bare exchange on the same machines?
4. For how long do a wave of power cuts, and a partition, stop it at full load?

The machines were virtual (EPYC, mostly Zen 5), 2 ms or more apart through tunnels that use their own cores, and shared their hosts with other tenants. All figures are of one sitting, within which the tenants' load drifted.

## Four devices, each alone

A laboratory build (dece90c9, cc73c711, af6e3aaa) changed one of them every 1.5 s, on all machines at once. These are mean rounds in ms, with the standard error over the turns. Compare only within a row.

| Case | Default | Variant | | Verdict |
|---|---|---|---|---|
| 65,536 hosts, with stalled frames | 67.0 ± 6.9, median 45.7 | No warm cores | 83.5 ± 8.2, median 61.6 | |
| | | No warm cores, but threads spin | 71.7 ± 6.1, median 50.6 | |
| | | No core ever cools | 65.9 ± 5.4, median 46.8 | |
| | | One core of four always cools; two | 70.0 ± 7.9; 79.1 ± 5.3 | |
| The reference, on 16 of the 64 | 11.2 ± 0.4 | No warm cores, but threads spin | 12.6 ± 0.6 | **Warm cores stay.** |
| | | Working ahead | 11.4 ± 0.3 | |
| 65,536 hosts, three runs | 47.5 ± 3.7; 52.5 ± 3.2; 56.1 ± 3.5 | Working ahead | 54.2 ± 3.5; 51.7 ± 2.0; 61.2 ± 2.7 | **Deleted.** It adds a quarter to the compute, and a third to the slowest's. |

**Our spinning does not provoke the hosts.** A machine lost 0.09 cores with warm cores, 0.14 when only its threads spun, and 0.17 when they slept. Cooling a core by the rule gained nothing that this shows: 47.5 ± 3.7 against 50.9 ± 3.6 in a second run.

The other two choose a placement, so each took whole runs, once each.

| Case | With | Without | Verdict |
|---|---|---|---|
| Dealt racks: the step at a tenth, on 16 machines | 97 s | 115 s | They stay. |
| Levelling: 20 ms of 65,536 hosts | 102 s by the old leveller; 133 and 112 by the first draft of [the one decider](one-decider.md) | 135 s on all 64, with no shifts | It stays, as part of that decider. One slow machine held 58% of the tail without it. |

The runs of each row had one digest. The old leveller's run is no fair rival of the decider's, since its build forced the shape, and so held no contest after its shift.
The run without dealing was not verified, since its build had been replaced by then.

## The whole run

`examples/fattree-4096.yaml` with 256 pods, `sync: causal` and default options: 50 million flows. The runs alternated, in this order, from launch to verified. `bench/time_table.py` made the columns.

| Seconds | be98bc9b | 01ca7b70 | be98bc9b | **059784f0** | Target |
|---|---|---|---|---|---|
| The seed | 72001 | 72001 | 72002 | 72002 | |
| The player | Its own | be98bc9b's | Its own | Its own | |
| Machines at work | 45 to 62 | 47 to 63 | 51 to 62 | 53 to 62, and 35 at the end | |
| **All** | over 746 | 632 | 613 | **538** | |
| Computing | 228 | 194 | 203 | 175 | |
| Sending | 10 | 12 | 10 | 12 | |
| Waiting, until 90% have sent | 0 | 86 | 30 | 83 | |
| Waiting for the last tenth | 325 | 253 | 236 | **187** | 200 |
| Waiting for the last one's frames | 77 | 25 | 47 | 16 | |
| Checkpoints | 4 | 3 | 3 | 3 | |
| Launch and set-up | 5 | 4 | 5 | 5 | |
| Between epochs | 43 | 13 | 26 | 12 | |
| Shifts | 21 | 14 | 7 | 9 | |
| Results; `verify` | ?; 27 | 11; 17 | 21; 27 | 14; 22 | |
| The last four rows together | over 95 | 60 | 85 | **62** | 70 |
| `committed/`, GB | about 14 | 4.2 | 12.5 | **3.8** | 6 |
| Rounds | 9,814 | 9,715 | 9,570 | 9,497 | |
| A window: half, 90% and all have sent, ms | 16, 24, 57 | 22, 30, 56 | 18, 25, 50 | 21, 28, 48 | |
| A bare round after a burst of 16 ms, before and after, ms | 53.6, 40.1 | 40.1, 40.8 | 40.8, 54.8 | 54.8, 37.8 | |
| **The run over its rounds times their mean** | over 1.62 | 1.61 | 1.34 | **1.22** | 1.2 |

The last two have one digest. The first was aborted after its last epoch, by our own fault: its records did not fit the disk, and it refuses the links that we had put in their place.
Half of the old records of be98bc9b's runs lay in memory, which favours their ends. Its rows of compute and early waiting are blurred by its trials of working ahead.

**The target of 1.2 is missed, and 1.22 flatters us.** A bare round is timed for 5 s, and swung between 38 and 55 ms. By the median of all five, the last run has 1.39 and the one before it 1.57.
So what is shown is 0.88 of be98bc9b's time in one pair, and under 0.85 in the other. These machines were also faster and calmer than those of its run of 871 s. On them it took 613, so most of the fall to 538 is not ours.

| Why the last was last, in the last run | Share of the tail |
|---|---|
| It began late, awaiting frames or its core | 52% |
| Its cores were being taken | 29% |
| A brief stall of a usual machine | 12% |
| A slower machine | 4% |
| More work | 3% |

**What stands in the way.** In calm epochs a round takes 42 to 50 ms, of which the median machine works for 21. The slowest is one of a dozen that lose 0.1 to 0.4 of their time, and another in each window.
In a laboratory run, the slowest's compute was 38 ms, would have been 32 with perfectly level shares, and was still 32 without the twelve worst machines. No choice of machines removes that. Only slack of several rounds would, which the lookahead does not give.

### Each change's own gain

Whole runs are too few to tell the changes apart, so these come from their own rows above, or from their own pages.

| Change | Gain |
|---|---|
| [Late frames by way of a third machine](stalled-frames.md) | 13 to 16% of a round, in three runs with turns; each alone is within two standard errors |
| No new contest of shapes after a shift | 3 to 7 s a shift, by the epochs after shifts in two runs |
| [Running on between epochs](running-on.md) | 26 to 43 s became 12 to 13 |
| [Streamed shifts](streamed-shifts.md) | 3.5 to 5.3 s each became 1.3 to 1.4, with other pods moving. There are more of them. |
| [Small records](small-records.md), [the end](ends-of-runs.md) and `verify` | 47 s became 28 to 35, and the records a third. The last epoch's rows still took 4 and 10 s. |
| [One decider](one-decider.md) | **None is shown on real machines.** Its gain is that of a replay of logs. |

## With faults

The first 20 ms of that experiment, once for each build, with the same plan. Lost workers were started again 3 s after the last cut.

| Fault | be98bc9b stood still for | Of that, replay; its first time | 059784f0 | Replay; its first time |
|---|---|---|---|---|
| Six power cuts in 10 s | 24.2 s | 3.6 s; 2.3 | 15.2 s | None was needed |
| Four machines cut off for 20 s | 22.2 s | 6.6 s; 6.6 | 23.6 s | 9.5 s; 12.2 |

The target is the replayed work's first time and 20 s, which both runs of the new build meet. But all four faults came soon after a checkpoint, so **this does not show the 91 s and 50 s to be gone:** those had replays of 47 and 9 s.
A restore took 2.5 s, where be98bc9b's took 4.5 and 8.8. The new build's run verified, and has the digest of an undisturbed one. The old one's was stopped after its faults.
SIGTERM at 31 ms of the whole run ended it in 4.3 s, and its folder verified.
