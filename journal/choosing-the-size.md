# Choosing how many machines a run uses

**Problem.** More machines often make a run slower. On a network with a round trip of 2 ms, four machines of four cores were no faster
than one for the reference, and a 16-host run on four local workers had a dilation of 440 against 26 on one. A list of machines is what
a lab has, not what a run needs. `--workers auto` must come within 20% of the best fixed number in a run of a minute, which leaves
12 s for all trying.

## Options

| Option | Verdict |
|---|---|
| Ask `plan` first | It runs samples of its own, missed by 30% in 6 of 23 sizes, and knows nothing of a load that changes. Not built. |
| Try every size | A move costs 0.4 s for 16 hosts, 4.6 s for the reference on 16 machines, and 9 to 16 s to or from one weak machine. Not built. |
| Start on one, and grow | A lone worker tells nothing about exchanges, and the run may not fit there. Not built. |
| **Start on all; a rough model proposes, and measurements decide** | The first second shows compute, exchange, imbalance and memory at once. |

The model is fitted to the release's figures on separate machines: total work grows as the machines to the power 0.2, and one machine
needs 0.56 of what that law gives. A size that has been tried is judged by its own sample, scaled by packets to the present load. A sample is the
lower median of up to five epochs, so that a pause or a checkpoint does not count. Epochs start at 125 ms after every start, and the one
before a move is cut to 50 ms. The small run above left its four workers after 1.0 s.

## What each change gained

`tests/cluster/sizer_test.cpp` plays 600 runs of a minute on 4, 16 and 64 machines, with 10% noise and laws that differ from the model's.
Against the best fixed power of two:

| | 95% | 99% | Worst |
|---|---|---|---|
| Every guess taken as 25% better than the model says | 1.13 | 1.26 | 1.47 |
| That doubt divided by the sizes tried, and 70% for one machine | 1.07 | 1.16 | 1.38 |

The first tried up to seven sizes on a flat curve, and never went from four machines to one where splitting tripled the work.

## On separate machines

These were taken before the three changes below. Machines were virtual, and an exchange took 2 to 14 ms from one second to the next.

| Given | `auto` | Fixed | |
|---|---|---|---|
| 4 of four cores, the reference for 10 ms | 41.0, 41.8, 43.3 s | 1: 40.2, 35.1, 34.2 s. 4: 38.8, 40.9, 37.1 s | 1.19. It stayed on four. |
| 16 of four cores, 20 ms | 154 s | 16: 160 s. 8: 64 s | **2.4** |
| 64 of one core, 1,024 hosts | Not finished | | It tried one machine, and came back 24 s later. |

- **Wrong guess: machines are alike.** Among the 16, one was starved of its cores, and computed for 0.43 s of a second where the others took 0.10. The
  rebalancer gave it less, and it still held up every window. The eight happened to leave it out. Now a machine that takes 2.5 times the median is
  left out. One busy host looks the same, so that is repeated only after it has helped.
- **Wrong guess: imbalance shrinks with more machines.** The model scaled it as the root of each one's share, so fewer machines looked worse. It is
  the wait for the slowest of all, and was 210 to 450 on 4 to 32 machines. It is now taken as constant.
- **Wrong guess: one machine is always worth a try.** From 64, the model reaches too far, and the whole run must pass through one core twice. The large doubt
  now holds only from 16 or fewer.

None of the three has been measured on separate machines.

## Limits

Memory is measured, so a size that would not hold the run is never tried. Other limits are not sent to the coordinator: a worker checks them
before it starts, and a refusal just after shrinking sends the run back, without counting as a failure. The protocol's seeded simulation
runs 250 schedules with 247 changes of size, 42 of them taken back.

## The rules, and how near they come

- **The start.** A run starts on all that join. It names those that are off or unfit, and waits for no others once none has joined
  for 20 s. With `--listen` alone, `auto` takes any number, and waits for 1 s. Machines that join later are used if that is faster.
- **The choice.** From what it computes and what its exchanges cost, the run picks a size that should be faster: all, a power of two, or
  the fewest that hold it. It moves there from a checkpoint, if enough of it is left to pay for that, and goes back if that proves slower.
  It chooses again as the load changes. After the first four, such moves take at most a tenth of the time.
- **Which ones.** The strongest are kept, and the rest are spares. One that keeps all others waiting is left out.
- **Limits.** A machine gets no share that would fill over 57% of its memory, and gets help at 80%. If fewer machines fail at their shares,
  as for a limit on descriptors, the run goes back and stays above that number.

Each change is printed, and kept in `events.log`. None changes a result. A paced run that holds its `dilation` stays as it is.

In a seeded simulation of 600 one-minute runs on 4 to 64 machines, `auto` is within 16% of the best size in 99%,
and 38% off at worst. It was [timed on four separate machines](figures-of-earlier-models.md#choosing-how-many-machines) with model 2, and has not been shown on 16 or 64. A trial can be dear on a slow network: moving 1,024 hosts from 64 one-core machines to one and back took 24 s.
