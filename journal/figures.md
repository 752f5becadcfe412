# A report for a paper

**Problem.** A researcher had to script most figures: nine curves shared a panel in unrelated colours, nothing was drawn over time but one
run's queues, and four sprayed flows were 45,000 rows of goodput.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| Panels as separate figures, or in one | One figure with shared axes and one legend | Separate ones get different scales, and are three files to line up |
| Which setting gets the panels | The load, if something else differs too; a menu offers the rest | One transport at three loads reads better in one panel |
| What a line of goodput is | A TCP connection, or else a pair of hosts | The fabric cannot tell flows apart inside UDP. `goodput.csv` keeps its released rows, unless `goodput_by: pair` is set. |
| Acknowledgements, which look like goodput in UDP | Pairs without a flow are left out | A threshold on bytes would hide a starved flow, the very thing that such a figure is for |
| Several seeds over time | One run of each group | A mean over seeds smooths away the dynamics |
| A missing row of `ports.csv` | An empty queue for a named port, unless it was left paused; unknown for one of the `busiest` | Without the empty intervals a distribution shows only the busy ones |
| Long series | The lowest and highest point of each thousandth | Every *n*-th point loses the drops of a sawtooth |
| A figure's CSV | Made in the page, from the arrays that are drawn | A second writer could disagree with the picture |

Labels took the fewest keys that tell groups apart, which gave `faults.0.at=0s` for a lossy link. A fault and a command are now each one setting,
and a key brings up to two that differ in step with it. Naming every difference would have made legends of ten keys, so those are in a table.

## TCP's window

A loop around `ss -ti` changed a completion time by 3%, since every call takes virtual time.

| Way | Verdict |
|---|---|
| `TCP_INFO` in the bundled player | Disturbs as `ss` does, and shows nothing of a user's program |
| A timer that samples each interval | Wakes idle hosts for ever, and misses the moment of a loss |
| The worker reads the connections after each activation | What it saw would depend on horizons |
| **The connection writes a record as it settles, into the host's journal but not its digest** | Chosen: the same digest with and without, and the same table on any placement. Other runs pay one predicted branch. |

## What only the browser showed

The page's data were right, and these were still wrong:

- Plotly 2.6 finds no range for axes that are shared among panels, and drew goodput of 95 Gb/s on an axis from 0 to 4. Ranges are now worked out.
- A fault's name at the foot of its band hid the flows that fell to zero there. It has room at the top.
- The mean utilization of "all ports" was over those that had rows, so ECMP looked busier for leaving a link idle. It gave way to a line for each port.

## Cost

On the whole reference's output (3.1 million flows, 23.6 million drops) and 8 cores, `report` takes 2.8 to 3.0 s and `verify` 2.2 to 2.8 s, three runs each.
The report runs `verify` beside its own reading. It took 3.6 to 4.0 s in the same sitting, and up to 5.3 s in others, while one thread counted the drops; now
threads share out the log's frames.

## The report's parts in full

| Part | Shows |
|---|---|
| Runs | Each one's status, totals, loads and warnings, also if it never began. `BROKEN` marks one that fails its audit. |
| Against a setting | Any column of `sweep.csv` against any setting that differs, with a line for each variant: the mean of the seeds and its 95% interval. A point with fewer seeds than others is hollow, and a line breaks where its runs have no value. Pauses, marks, trims, drops and the deepest queue also come by tier. |
| Jain's index | Against a setting, for a class whose flows have one size and do not wait: of their sizes over their times. Over time: of the measured goodput of the pairs of hosts that have a flow under way. |
| Jobs | Each job's completion time, and that over its ideal. The first six have a timeline of up to 32 senders, with the critical path. |
| Slowdown by size | The median, 99th percentile and mean for each class, without the warm-up. Each point holds the flows up to its size: a twentieth of them, or about 100 if that is more. The distribution of times and the closing table follow. |
| Goodput | In total, and for the 12 largest measured TCP connections, SCTP associations or other pairs of hosts. With `traffic`, only pairs that have flows count, once the run has ended. |
| Ports | Queues and utilization of the six measured ports with the highest peaks and up to four that faults strike, and pauses of the six that PFC held longest. All measured ports together give each tier's pauses, marks, trims, drops and deepest queue. NICs' pauses are recorded only as totals. |
| Queue distributions | Over the intervals that touch the period of the carried load, so without warm-up or drain. Without one, from the ports' first packet to their last. |
| Series | The windows and round trips of `measure.tcp`, and up to 24 names from `series.csv` and `nic-series.csv`, with 8 lines each. A warning counts a file's rows that cannot be drawn, and names the first. |
| One run | The places with most drops, marks and trims, the hosts' NICs that PFC held longest, each tier's counters, each epoch's dilation, and what `verify` finds |
| A flow's story | Of the measured flow with the greatest slowdown, or of `--flow N`: the other flows at its hosts and the drops between them, and where recorded their goodput, their series, and the queues on its shortest paths |

- **Figures over time** show one run of each group: that of the seed which most groups have, and titles say if the seeds are unlike. Each comes with its faults, and each episode of a rule that has up to 100. They have about 1,000 points, so one may be the mean, or for a queue the peak, of several intervals.
  Where a port stays paused or a fault lasts after the last row of `ports.csv`, the time until the end gets up to 1,000 coarser points of its own.
