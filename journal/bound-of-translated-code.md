# The bound on quicker translated code

## The question

Translated code was said to be three quarters of ngtcp2, usrsctp and Python, and the aim was 1.35 times their speed, by shorter returns, computed jumps and checks. Isolation and the count had to stay.

## What all of it costs

Unsound builds show the most that could be gained. They ran side by side on one core of a crowded Zen 5 machine, as one worker thread. Each figure is the CPU seconds of one whole run of `bench/programs.py`, with shorter traffic.

| Build | Python, asyncio | usrsctp | ngtcp2 | Python, computing |
|---|---|---|---|---|
| As it is | 7.61 | 2.26 | 2.88 | 5.04 |
| Code and maps in huge pages | 7.31 | 2.17 | 2.86 | 4.97 |
| No checks | 7.34 | 2.09 | 2.78 | 4.63 |
| No checks and no count | 6.62 | 1.92 | 2.63 | 4.09 |
| **Gain of that** | **1.15** | **1.18** | **1.10** | **1.23** |

Samples in translated code, by the instruction that came before, in per cent:

| | Python, asyncio | usrsctp | ngtcp2 |
|---|---|---|---|
| Translated code's share of the run | 48 | 72 | 50 |
| Of that, the guest's own instructions | 60 | 62 | 35 |
| Checks | 7 | 13 | 10 |
| The count | 4 | 4 | 5 |
| Lookups, and all else that uses the scratch register | 28 | 20 | 48 |
| Of those, the load from a piece's map | 12 | 8 | 12 |

## The conclusion

Guests mostly wait for their own data, which is cold in a host that has just woken. All lookups together are 13%, 14% and 24% of a run. So **1.35 needs nearly all of the lookups, the checks and the count to go,** and no exact scheme comes near that.

| Idea | By count of instructions |
|---|---|
| Today's return within a piece | 23 |
| A negated origin, and a miss that is a landing | 20, so about 1.5% of a run |
| A table by the low bits of the guest's address | 17, but private to a host, and so cold |
| A second stack for real returns | 14, and 5 more for each call |

None was built. Huge pages gain 1 to 4% for 70 MB a worker, and a stall of the machine at each start, so they were left out too.
