# Guarding code that the patcher cannot vouch for

The patcher has since given way to [the translator](one-way-to-run-guests.md).

**Problem.** No CPU can be told to fault on `rdrand`, `rdseed`, `rdpid` or `lsl`. The patcher replaced them only in known functions,
so a program without unwind tables, or any generated code, gave another digest in each run.

| Option | Outcome |
|---|---|
| Disassemble the gaps between functions, and patch what turns up | Rejected: libcrypto keeps tables there, and a wrong patch corrupts silently. It does nothing for generated code. |
| Refuse a file that holds such bytes | Rejected: BusyBox spells `rdseed` in the distance of a call. |
| **Withhold execution from the page, and single-step it while it is suspect** | Chosen. A byte changes only when the CPU is about to run it as that instruction, so a false alarm costs time and never a result. |

Generated code is kept either writable or executable, and searched at each change. The runtime cannot link Capstone, so it has a
decoder of lengths, which a test compares with Capstone throughout a static libc.

## False alarms

I thought that they could be generous, since they only cost time. But a hot page that is stepped is as good as a hang.

| Rule | False alarms in the whole text of BusyBox, Python, Node.js | A loop in Node.js (5.4 s unguarded) |
|---|---|---|
| Rare bytes always; common ones if decoding from any of 15 earlier places runs into them | 3, 16, about 175 | Stopped by the watchdog after 30 s |
| **One decoding from 128 bytes before, which must look like a compiler's code on both sides** | 0, 0, 0 | 6.5 s |

The times are single runs on a busy machine. The price of the second is that an
instruction among data, or inside another, can be missed.

Java taught two more things. It died of SIGTRAP, because `pushf` in a stepped page showed the trap flag, and a later `popf` brought
it back; the guard now clears the pushed bit. Then it took 39 s instead of 5, stepping one hot page for an `fxsave` that it never
ran. That instruction shows only the CPU's maker, so the guard leaves it alone, and Java takes 6.5 s.

## Left

`xsave` can differ between makers, though not between runs. So can [the instructions that only estimate](estimates.md), outside known functions.
