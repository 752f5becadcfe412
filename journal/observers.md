# One way to watch a thread

## The problem

Seven clients stepped a thread: two skippers, the spin watch, starving, atomic instructions, the rehearsal and the debugger. The executor had four paths to a step, and which clients saw an instruction
followed from the path and from the order of its tests.

## The decision

`exec/observers.hpp` has one interface, and the executor one path, with this order:

| Observer | Before a step | After it |
|---|---|---|
| `Starving` | May let a waiter see a value | |
| `MemoryOrder` | May wait for what lies behind | Charges a failed atomic instruction |
| `LoopProof`, for both skippers | Follows it, or makes the call | May skip rounds |
| `SpinWatch` | Notes what it touches | May prove a spin |
| `Tracing` | Notes the trap flag | The executor traps, once the thread has paid or yielded |

Those that may wait come first, since the step is then fetched again, and the others must see it only once. A rehearsal is no observer: its steps are undone, so nothing may see them.

Starving now [takes notes](noted-accesses.md) in place of most steps.

The interface is a concept and not a base class. Every return to a guest asks whether any observer wants steps, and so that stays five inlined tests. It also lets the unit tests use it without a runtime.
