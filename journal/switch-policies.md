# A switch's policies

`FullSwitch` was one class in six files, and the plain switch, the layout, the promiser and the census each tested the settings for the features that they could not bear. A new feature had to be told to all four, and one that
was not would run on split switches and give wrong answers silently.

## The shape

| Policy | Decides | State | What its `coupling()` can say |
|---|---|---|---|
| `Router` | The port | The routes' period, flowlets | `kComparesPorts`, `kKeepsFlows` |
| `Admission` | Room, and who loses it | The shared buffer and PFC's accounts | `kSharesBuffer`, `kTurnsBack`, `kMoreThanQueues` |
| `Marker` | What is written into a packet | None | `kMoreThanQueues` |

Everybody else reads only the union, `coupling_of`. No bit: the plain switch. `kSharesBuffer`: whole ToRs, and a promise above them. `kTurnsBack`: whole switches.
`kComparesPorts` or `kKeepsFlows`: no batch runs port by port, and the census does not follow a packet's way. `FullSwitch` keeps what is no choice: turns, pause frames, and carrying out a trim, a return or a stamp.

The policies are plain classes, and not virtual ones. Built-in features combine freely, so a class for each would multiply, and a call that cannot be inlined would lie on every hop. That was not built.

## What it cost

`fabric_bench --pods 4 --side 4 --duration-us 600` under callgrind, as instructions over those of the commit before. All checksums are equal, and `src/` has as many lines.

| Plain | Sprayed | Marks and drops | Shared | Full shared | PFC | Pausing | Adaptive | Flowlets | Trimming | Telemetry |
|---|---|---|---|---|---|---|---|---|---|---|
| 1.000 | 1.000 | 0.986 | 1.002 | 1.005 | 1.002 | 1.000 | 0.990 | 0.995 | 1.002 | 1.001 |

The first cut was 127 lines longer. Five ways of taking room became one, which paid for most of that. The second cut then cost up to 2.8%: a refused packet asked for room twice, the router worked out its links for each packet,
and it reached the ports through the admission. Each policy now holds its own copy of the pointers that it needs (`SwitchView`).

## Batches and columns

A policy is asked three times, ever less cheaply, and only the last is for one packet.

1. Once, `coupling()`. This picks the kind of element.
2. For a batch, whether it can matter at all: `Router::follow_faults`, `SharedBuffer::surely_admits`, `Admission::headers_fit`, and `PortRules::calm_bytes`, below which no queue marks or drops.
3. For a packet, if it might: `route`, `admit`, `mark`.

A switch that forwards in columns replaces `book()` and `run_apart()`, and needs only the first two. A router with no coupling is a pure function of a hash and a destination (`Router::draw`, `TreeRoute`), so it can fill
a column of ports. What is left in the queues at a batch's end is told to `Admission::take`, and what leaves them to `release`. The third level stays as the fallback and the oracle.

## A researcher's own switch

It is a fourth policy, `OwnPolicy`, and has [its own page](own-switches.md).
