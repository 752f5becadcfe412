# One decider

**Problem.** In the whole run of 65,536 hosts on 64 machines, 300 s of 871 went to waiting for the last tenth, nearly all for machines whose cores were being taken. Three workers entered on probes of 0.03 to 0.27, and then read 1.2 to 2.1.
Robbed members kept one to three pods, and held 54 s of that tail. A recovery forgot all that was known.

Three classes chose, each with a model, a memory and a rule for paying: the `Balancer` [shares and spares](nobody-waits.md), the `Selector` [the team](calm-machines.md), and among eight or more machines the `Leveller` [both](levelling.md).
The `Divider` edited their answers. The `Leveller` knew robbery only as delays in its last 3 s, and as what the probes said.

## The design

| Part | Job |
|---|---|
| `Forms` | Each machine's pace while it has its cores, and its robbery, by address and process, so they outlast a recovery |
| `RoundModel` | A round under any shares. A share of nothing sits out, so one knapsack gives team and shares. |
| `Earnings` | When a change has paid. Shifts, spares and absences differ only in their price. |
| `Decider` | Asks the model about those three, and about a first or a mended placement |

With the `Divider` they have 1,350 lines, for 1,750.

- **A member's robbery** is two thirds its gauge, and one third its mean at work. One that leaves keeps that as a grudge, which fades twice as slowly after each absence. A probe counts three times.
- **A proposal earns only what the next epoch bears out.** That replaces three guards against single pauses.
- **After a loss,** the model starts from the last placement, so whole pods stay on their machines but for the lost one's.

**The `Sizer` stays.** It chooses among sizes that only a restore can reach, such as one machine or another cut, and it judges by trials. The round's model knows nothing of another cut. Folding it in was not tried.
**A worker that returns still waits for a checkpoint that is due,** unless its share would pay for a move. A shift cannot add a partition, and four more among 60 gain 2 or 3% for a restore of 10 s.

## The replay

Candidates were judged on the logs of real runs. For each epoch, `partitions.csv` gives each member's pace and robbery. A program drew windows from those, with thefts of 3 ms and more, and fed them to the real `Divider` of either build.
Under the logged placements it gave 487 s for the 484 of the slowest's compute, and 600 s for the 602 until the last had sent, and it explained 83% of the variance between epochs.

**It is a model.** What a machine would have lost while it sat out is a guess, from its probes and its nearest work. Its epochs' ends cost 0.1 s. The figures are seconds for the loaded windows, as means of eight passes from four starts, forwards and backwards.

| Log | A shift takes | Before: all | Its tail | **Now: all** | **Its tail** | Shifts; team, before and now |
|---|---|---|---|---|---|---|
| The whole run, on which the constants were chosen | 3.5 s | 673 | 270 | **590** | **177** | 4.8 and 9.0; 59.5 and 58.4 |
| | 1.5 s | 616 | 224 | **562** | **165** | 9.8 and 11.5; 59.5 and 58.3 |
| Six short runs on calmer machines, together | 3.5 s | 579 | 210 | **559** | **169** | 1.0 and 1.5 each |
| | 1.5 s | 561 | 204 | **539** | **169** | 1.2 and 1.6 each |

The worst pass of the first row took 699 s before, and 622 now. Of the short logs the best gained 9%, and the worst nothing. On the two that were checked, the replay explains little of the variance, since single frames then stalled in the network.

An early version took 606 s with shifts of 3.5 s, and 575 with 1.5. Each constant was then changed alone:

| Change | 3.5 s | 1.5 s |
|---|---|---|
| A probe counts twice; six times (it was four) | 606; 613 | 579; 577 |
| The past at work is a quarter; nine tenths (a half) | 610; 620 | 565; 593 |
| A grudge lasts 0.4 times as long; four times | 605; 607 | 575; 583 |
| A theft lasts 5 ms; 20 (10). Teams of 59; 51 (56). | 610; 613 | 574; 582 |
| Each shift makes the next 1.5 times as dear; five times (three) | 591; 611 | 567; 587 |
| Paces are shrunk towards the usual by 30% | 597 | 574 |

**The optimum is flat.** We had expected most from the grudge and from distrusting probes, and each is worth 1% at most. No single constant explains the gain. Every variant has in common that robbery is in the model at all, with a tail that does not shrink with the share.
We had also expected more shifts to lose. They gain a little, now that each takes the robbed out altogether.

## On real machines

Four runs of 20 ms on 64 machines, one after another: the first version 133 s, the old build 102, the first version 112, and all 64 without shifts 135. **That shows no gain,** and the runs differ more by their minute than by their build.
Those machines were calm, and the first version left up to 11 of them idle for a whole run. A theft is now taken to last 6 ms for 10, which gives teams of 58 to 62 in the replay of those logs.
Starting on the largest team that is within 5 or 10% of the best was 1% worse there.

`bench/slow_machine.py` with three workers, on a machine whose load was 35: how many times slower the run is from 5 s after the fault. Each figure is one run.

| One worker | Before | The first version | Now |
|---|---|---|---|
| Is left alone | 1.12 | 0.94 | |
| Has a third of its core | 1.35 | 1.08 | |
| Is stopped for 30 ms in 40 | 1.33 | **4.56; 9.17** | 1.23; 1.36 |

## What went wrong

- **The first version trusted the gauge for how much robbery explains.** A stopped worker read 0.6 to 0.9 for a true 3, so it kept a small share and held up every round. The measured waits now count where they are longer, as they had in the `Selector`.
- **Those waits were then discounted as chance,** like uneven compute, and the worker sat out after 11 s. They now count in full.
- **The others' waiting was compared with a mean over all.** A quarter of a slow machine's plain compute, among four, passed for a stall. The `Balancer` had the same error, but nothing there sat out for it.
- **An exchange that grows with the root of the team** kept 32 where 64 were faster. It follows the logarithm, as in `plan`.
