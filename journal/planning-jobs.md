# Planning jobs, and sizes whose strides differ

## Jobs

**Problem.** `plan` predicted six hours for a training step that takes seven seconds. Its sample was the first 600 µs, in which the job only computes, and it scaled that sample's few bytes up to
the whole job. Its estimate of the run's length left out every wait.

**Choice.** The ideal times already say when each flow would begin on an empty network. The length now counts from those times. The sample holds, without their waits, the flows of the stretch
in which half of the bytes have begun. Silences longer than a sample cost no windows. Running the real job up to that stretch would be exact, but takes half as long as the run.

Seconds on one one-thread worker of a busy machine, one run each, with `plan --local 2 --up-to 4 --threads 1`:

| Case | Virtual ms: before; after; measured | Seconds: before; after; measured |
|---|---|---|
| A training step on 256 RDMA NICs, causal with PFC | 2.6; 32.2; 34.5 | 21,348; 6.4; 6.8 |
| Three ring all-reduces with computation, 128 hosts, RDMA | 9.6; 15.7; 16.8 | 5.5; 5.1; 6.7 |
| The same, smaller, with the bundled transport | 2.5; 9.9; 10.0 | 4.5; 2.7; 2.7 |
| Web search over RDMA, causal with PFC | 16.3; 16.3; 22.9 | 4.0; 3.6; 3.8 |
| The reference's load on 128 hosts, causal with PFC | 14.1; 14.1; 12.5 | 3.7; 3.6; 3.8 |

On four workers, which were not sampled, the errors were −42, +2, −47, +78 and −54%. They say little: the machine's load was two to three times its cores, and the last two cases,
whose samples did not change, were predicted 2.7 and 3.4 times apart by the two builds.

**Stages that take turns.** In three more rounds the training step was predicted 50 to 54% too short on four workers. Its pods all-reduce one after the other, so one worker computes at a time. The sample
had been placed by its own loads, which spread that pod over all. The imbalance is now that of the sample's loads on the whole run's placement. Three rounds on a quieter machine, as errors on four workers:

| Case | Error, % |
|---|---|
| The training step | −32, −4, −27 |
| Ring all-reduces, RDMA | −17, −5, −4 |
| With the bundled transport | 0, −40, −44 |
| Web search over RDMA | −6, −16, −10 |
| The reference's load | −12, 0, +57 |

The quieter machine may explain some of the training step's gain. The aim of 25% is missed in a third of the predictions.

**Left open.** A sample has no waits and few flows, so it shows neither the set-up nor the memory of a list of millions. A job whose phases differ in their cost for a byte is judged by one of them.

## Why a job's figure is a least time

**Problem.** The prediction for [the whole training step](training-step.md) was 64% too short, and the aim is 25%. We suspected that one sampled phase was too few.

The trials used a narrow copy: all 16 stages at their full sizes, with one rack of two hosts in each pod, under causal sync. It ran on four one-thread workers, and `plan` sampled one and two.
The machine's load was 110 to 240 on 32 cores, so seconds are rough, while windows and virtual times hardly vary.

**Several phases do not help.** A trial build took five samples, where 10, 30, 50, 70 and 90% of the bytes have begun, and we averaged their predictions. Three rounds alternated with three runs, which took 73, 64 and 88 s.

| Predicted seconds on four workers | The middle phase | The mean of five |
|---|---|---|
| Four not sampled | 42, 49, 54 | 42, 40, 44 |
| Four sampled | 61, 60, 55 | 75, 92, 74 |

On the size that was not sampled, the medians' error grew from −33 to −42%. On a sampled one it fell from −18 to +3%. That takes five times the sampling, so it was not kept.

**What no short sample knows.** The copy's ideal is 181 ms. We took away first its pauses, and then its collisions:

| | Virtual ms | Pauses | Windows | Seconds: measured; predicted |
|---|---|---|---|---|
| What `plan` expects of the copy | 185, of which 147 are busy | | 37,400 to 41,800 | |
| The copy | 255 | 1,577 | 73,400 | 64 to 88; 37 to 58 |
| With buffers of 1 GB | 251 | 0 | 62,200 | 42; 43 to 63 |
| Sprayed, with NSCC and no PFC, which lengthens the stride too | 183 | 0 | 25,000 | 59; 58 to 93 |

So `plan` counts 46% too few windows. Two thirds of those are there without any pause, in a job that ECMP's collisions stretch by 39%, and the last third comes with the pauses.
The two variants were not predicted too short, in one run each. The whole step has more of both causes: it lasts 307 ms where `plan` took 206, and pauses double its windows.

**Chosen.** If flows wait for others, `plan` prints "At least" with the length on an empty network, and heads its seconds "least time". The predictions are as before.
Only the length is a strict bound: the last two rows show that a busy machine can make the seconds too long. **The aim of 25% stays missed for jobs that congest.**

## `--workers auto`

Its model took an exchange to gain as much on any number of machines. Under causal sync whole pods gain three or four times as much as parts of pods, so from 64 machines it saw too little
in a move to 16. It now asks the placement for each size's stride, and scales the time in exchanges by that. `plan` and the advice to use causal sync already did. Only the sizer's simulation has tried this.
