# What a program finds when it times its own work

Three wrong answers had one root: work that is free, or shared by another rule than Linux's, while the program believes its clocks.

## The rate of `rdtsc`

**Problem.** eRPC reads a clock and `rdtsc`, computes, and reads `rdtsc` and the clock. On the free CPU only the reads take time, so it found 0.833 GHz for 2.5, and printed round trips three times too long.

| Option | Why not |
|---|---|
| The second read of a pair shows the first one's instant | Right for that order. But a stray read before it shifts the pairs, `gettimeofday` still gives zero, and skipped polling loops would have to follow the pairing. |
| Only the closing read is moved back | Makes `rdtsc, clock, rdtsc` on both sides wrong, which is right today. |
| A computation between such reads takes its counted time | A guess about a program's intent would change virtual time, also in event loops that profile their work. |
| **The run fails and names `host.cpu: counted`** | Chosen. |

These were weighed on paper. The rule fires if a thread reads both in a row, computes for at least a slice at one instant, and reads both again, so that the rate could be off by 0.1%:
the pairs are nested, or the clock is `gettimeofday`. The first version took a thread that had never ended a slice for one that had just done so, and stopped `ib_write_lat` on a counted CPU.

The second stopped Java with its default collector on one core, and Go under its tracer. Both stamp events with `rdtsc` and read clocks besides, so sooner or later four reads are nested around a computation.
They have one `rdtsc` instruction, and have used it often by then, whereas a program finds the rate before it uses the counter. So only an instruction's first eight pairs are followed.
A call between the two reads of a pair then still hid a rate of 0.6 GHz, so up to four may part them, and the error follows from the real gaps.
Counting for the whole process would let one library's loop of reads hide another's computation.

The third stopped one Open MPI rank in 64. UCX makes each id from `gettimeofday` and `rdtsc`, and two of them had a short computation between them.
A real machine could not find a rate to 0.3% in whole microseconds across under a million instructions, so such a computation no longer counts
if a call also parts a pair, as `gettid` does there. Without that condition a short, plain calibration passed with a wrong rate.
Open MPI's event loop, which polls between `rdtsc` and `clock_gettime`, met the rule too, so this holds for every clock.

A program that brackets long work in this way and never divides is stopped too. Computations of under 131,072 instructions may pass unseen; a real machine would measure those poorly as well.

## A true rate

The rule above missed short computations and late ones, and stopped a program that only stamps. All three came from guessing whether a program will divide.
Now the rate is made true wherever that can be done, and the rule only looks at what is left.

After a pair and a computation, the next `rdtsc` keeps the first one's distance from its clock's read. If the clock is still to be read, it is taken to come as far away as in the first pair.
No virtual time moves, and no clock's value, so a program that only stamps loses nothing but 20 ns of a stamp's precision. That is the second option above, with two things that it lacked:

- It applies only after 4,096 instructions without a wait, which the slices' counter tells exactly. No loop that is skipped has so long a round, so skipping need not follow the pairs.
- Three reads in a row are left as they are, since `rdtsc, clock, rdtsc` is right by its mean, and nothing says which two of them are meant.

The first version still gave 3,000 µs in the plainest case. The dynamic loader's last `rdtsc` comes straight before `main`, and made three reads of the first pair. The loader's reads are now passed over.

**With `gettimeofday` no such fix exists.** The four reads take 30 ns, so the two clock reads are nearly always equal, and no value of the counter gives a rate with a divisor of zero.
A rate to 0.1% needs a millisecond between them. A program that stamps makes the very same calls as one that divides, so one of three things must be done to both:
charge the computation, which lets a guess move virtual time; let the clock run ahead, which spoils every timestamp and deadline after it; or fail.
No costs of the reads help, short of a millisecond each. The run still fails, so `stamps-around-work-fail-the-run` stays open for that clock alone.

## Why no rule covers every order

We looked for one rule, with no guess, under which any order of reads gives the true rate. While computation is free there is none. This is an argument, and nothing was built.
Let `c` read a clock, `r` the counter, and `W` compute. A rule sees only the reads so far.

- **By costs alone.** `c r W r c` needs the step between the two `r` to be a thousand times that between a `c` and an `r`. Clocks show whole nanoseconds, so either every read of one kind costs a microsecond, or a mixed step costs nothing.
  But then a loop that reads both never ends. If every second mixed step is free, one stray read shifts the pairs.
- **By what the counter shows.** In `c r c W`, the program may pair the `r` with either `c`. After `W`, `r c` is true for both only if the two earlier `c` were equal. So the clock must stand still amid mixed reads, and must also move in a loop of them.
  Wherever it moves, a program can have its pair. Holding it for some reads only makes that rarer, and shows clocks that lie before a packet's timestamp.
- **By whole microseconds.** `gettimeofday` needs no millisecond, as was said above: it is enough that the second read waits for the next microsecond, and that the counter keeps its distance.
  But a program that stamps each request would then lose up to a microsecond on each, in silence. That is a worse answer than the failure that it would end.
- **By seeing the division.** A rehearsal with altered reads could prove that one operand of a division follows the counter, and the other the clock. It sees only up to the next call, and a program may divide at its end.

What remains is to charge the computation, which `host.cpu: counted` does. So `rdtsc-rate-is-wrong-across-free-work` and `stamps-around-work-fail-the-run` stay open.

## Start-up

A counted program's start-up was free until it read a clock. Each fix added a kind of clock, and files' stamps remained, since counting them ends start-up at a log's first line.
Now only players of flows start free, and `host.free_until` opts in for others.

## Niceness

A core is shared by Linux's weights, and threads move so as to even out the cores' weights. With equal weights every time is as before. Unequal ones round, so a cost does not last exactly as long as its parts.
A polling loop is therefore not skipped unless its weight divides its core's. Where threads take turns, the weight scales the turn.
It first did so against the usual weight, and `nice -n -20` for a whole program made each wait behind a poller 87 times longer. Now it does so against the heaviest thread that waits.
A counted kernel's interrupts first weighed half a usual thread, so that two threads of niceness 19 shared one core beside an idle one. Now they only break ties.

## The rules in full

A loop that doubles its own work until that takes some time cannot end, and fails the run, naming `host.cpu: counted`. .NET 7 and 8 need that setting.
So does a program that finds the rate of `rdtsc` across a computation, if that rate could still be off by 0.1%. A rate that is found across a sleep, or a loop that reads the clock, is true.
A rate is taken to be measured where `rdtsc` stands within four calls of a clock's read, the first eight times for each `rdtsc` instruction, since Java's and Go's runtimes stamp their events with both.
The computation must have some 100,000 instructions, or a million if other calls part the reads. A real machine would measure a shorter one poorly too.

At most a billion instructions of a process are free. The times in `/proc`, a child's `rusage`, `touch` and `sysinfo`, which glibc's `qsort` calls, count as clocks.
Python and Bash read one as they start. Free work reads as zero by files' stamps, and under `network` by any clock.
