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

The runs of each row had one digest.
