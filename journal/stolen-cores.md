# A core that is taken away within a machine

**The aim** was that such a core does not hold up the window. **That holds where the kernel can see the thief, and cannot where a hypervisor takes the core.**

A laboratory build (61892a96) ran 2 ms of two pods of the reference under causal sync, on two workers of four threads, on an idle machine. On each core of one worker a real-time thread took 10 ms in 50, at drawn times.
With [trades](trading-cores.md) off, nothing can move a pinned task from there, as if the core were stolen. There were two rounds.

| Seconds | The run | That worker's compute | Of it, from the last task's end until the caller goes on | Thefts |
|---|---|---|---|---|
| No thief | 0.93, 0.87 | 0.44, 0.42 | 0.00, 0.00 | |
| As under a hypervisor | 1.36, 1.33 | 0.92, 0.81 | 0.02, 0.02 | 81, 77 |
| That, but the calling thread's core is spared | 1.28, 1.18 | 0.84, 0.77 | 0.00, 0.00 | 61, 48 |
| Another program, so trades work | 1.03, 1.04 | 0.58, 0.58 | 0.01, 0.00 | 51, 47 |

**Nineteen twentieths of the loss are within tasks that have begun.** A theft cost 5 to 7 ms whether the calling thread was spared or not. Work that has not begun was never reserved: others take a late thread's within 150 µs.

- **A task cannot be moved.** Its registers are in a core that does not run, and the kernel waits for that core to move it.
- **It cannot be done again.** Its guests have changed their memory. Undoing that needs a copy of what each activation writes, and the reference has about 25 activations in each ms of a core.
- **Smaller tasks do not help.** A theft strikes some task whenever the core is busy, and the window needs that task however small it is. Fewer threads are busy for longer, and are struck as often.

So a window with W core-seconds of work loses about W times the stolen share, over the share that is left, less where thefts overlap. That is a whole stall each time, and not a thread's part of it. On one worker, horizons hide a stall of up to a step or three.

**Letting any thread lead the exchange** was not built. Here the robbed worker was the slowest and hardly waited. Where machines mostly wait, a theft of the leading thread's core costs too, and that was not measured.
