# A fixed mapping over a host's own state is refused

- **Found by:** a model's test of programs.
- **How it shows:** 1 TiB at one fixed address gets `ENOMEM` on 22 hosts of 32. [The refusal is listed](fixed-address-fails-on-some-hosts.md) with the range to avoid.
- **Cause:** a host's block lies at an address that follows from its id, among the guest's own.
- **Why it is open:** the block must lie somewhere in the guest's process, and it cannot move when a program asks for its place: it holds the stacks of waiting
  threads and Linux's own memory, whose pointers nobody can list. One address for all hosts would only fail other programs, and hosts that share a process need different
  ones, with the same results.
- **Tried, and failed:** moving all plots down by 2 TiB. The script then passes on all 32 hosts. But the same mapping at 0x4c0000000000, which works on all of them today, is refused on 22.
- **Why no layout can close it:** the runtime runs in the guest's process, so its code, stacks and block take some addresses, and a program may name any. A
  layout only chooses which programs are refused. Lending the range while the runtime is not running would need it unmapped and mapped again at every call,
  and a call's pointer into the range would then mean two things. Only a runtime in a process of its own takes no address. The refusal is the same on every
  machine, and is one that Linux gives too where its own mappings lie.
- **Test:** Its script, which is expected to fail.
