# Named states for the run, the worker and the standby

## The problem

`Run` had six stages, seven flags and four optional outcomes, and the worker's process and the standby had flags of their own. Nothing said which
combinations could occur. `Run` and the worker's process also mixed their decisions with sockets and folders, so the two simulations each
had an imitation of them, and what the imitations left out was tested only by fault scripts.

## The design

`States` is a `std::variant` with one function for moving, which checks the present state against the list in the next. Each state is a struct with
the data that has a meaning only there. `RunCourse` and `Membership` hold the decisions, and the real process and both simulations derive from them.
`Follower` had no I/O already, and took over what the standby's process still decided.

| Option | Verdict |
|---|---|
| A member with a listener, as elsewhere in `protocol` | Not built. `Run` would forward eight calls to it. |
| The coordinator inside the running state | No. A sweep reads it after the end, and the closing jobs refer to it. |
| `Run` itself behind `Disk` | Not built. Its results need the tables' writer, and so real files. |

## What it found

A worker that gave notice while a `resume` was still opening its folder, or asking a rival, was dismissed with 0 before its copies had been read. With a lost folder
they may be the only ones. The imitation had made its resumer at once, so it never saw this; the real course failed 3 of 400 schedules with notice.
The first fix covered only those two states. Two of 2,500 further seeds showed the same between a refusal and the end. Such a worker now stays while there is neither a coordinator nor a resumer at work.

The simulation now also interrupts the coordinator in any state, lets workers' disks seem to hang, and lets workers give up. That dealt all seeds anew, so the test of
seed 1065 went. The schedules with differing reruns meet its case, a conflict in a lost folder, about 30 times in 300.

## What it cost

The review hoped for 300 lines less, and `src/` is about 280 longer: the flags were short, and the states and two interfaces are not. A search of `cluster/` for repeated
code and unused functions found four lines to delete. `Leader`, `Coordinator`, `Resumer` and `Worker` keep their enums and flags.

A second reading of `RunCourse`, `Membership` and `Follower` found nothing to delete but a state's data or an interface that the simulations need. The takeover from a standby's notes went in as one condition in `RunCourse`, which both simulations then ran.
