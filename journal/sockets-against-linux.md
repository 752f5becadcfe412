# Sockets against an outside suite

**Problem.** Our own socket tests compare with Linux, but only where we had thought to look. gVisor's system-call suite looks
elsewhere, and 514 of its cases failed here with nothing named under `unsupported_calls`. A user who meets such a difference
gets a wrong result and no hint.

## Method

The suite is `test/syscalls/linux` at gVisor's commit 3c5eee17, built outside this repository with g++ against Debian's gtest and
Abseil. The earlier count used 56 programs, whose list was not kept. I took 84, about sockets, polling, futexes, timers, signals,
pipes and waiting, so the release has a new count too. Left out are the programs for IPv6 alone, netfilter, external networks,
stress and port exhaustion.

Each of the 10,660 cases ran natively as root (Linux 7.3, in a network namespace with only `lo` and no IPv6 address). The 9,363 that
passed ran as a guest, for at most 50 s of wall time on a busy machine. A case that does not pass is judged from a run of its own.

| Cases | Release (52e69f3) | 25332fa |
|---|---|---|
| Pass | 7,750 | 8,778 |
| Fail, with something named | 622 | 569 |
| **Fail silently** | **963** | **5** |
| Stopped by the watchdog | 5 | 2 |
| Unfinished | 4 | 8 |
| Skip themselves on Linux 6.1 | 1 | 1 |

The release's column lacks the 18 cases of `signalfd`. My first count for it was 1,582 silent: a failing case failed its run, and a
failed run then lost its `unsupported_calls`. The cases need `expect: any`.

A name can hide a second fault behind the first. 38 cases of packet sockets stop at a sysctl that we lack, so I ran their two
programs with that step taken out. They then passed or skipped, but for two that need raw IPv6.

## What remains

| Cases | Why |
|---|---|
| `RecvBufLimits` (2) | Linux charges a receive buffer for the allocation around a packet, so 3 fit where 4 do here. That depends on the driver and the kernel. We keep IP bytes plus 256. |
| `RecvBufLimitsEmptyRecvBuffer` (1) | A raw socket sends UDP with a random checksum, which Linux drops. We check none: trimming and telemetry change packets on the way. |
| `ChildDropsPrivsCannotKill`, `CanSIGCONTSameSession` | Users deny no access here. |
| Unfinished: six of `wait`, two of `itimer` | They spin until a clock has moved on. The six advanced by 1 ms in 50 s. They ended on the release, whose polling rule invented time. |
| Watchdog (2) | They spin without any call. |

The named ones are mostly multicast options (about 140), `TCP_LINGER2` (77), namespaces (about 60), raw IPv6 (60), TUN devices (44) and
`TCP_DEFER_ACCEPT` (42).

## Decisions

**A connection holds its port.** The table of ports knew only bound sockets, so `bind` gave away the port of an open connection, and 7
of 480 later connections failed. Entering each connection in that table would put a server's 10,000 clients in one chain, which every
SYN walks. Connections that are alike (address, port and sharing options) therefore share one counted `PortHold`, in a table that
arriving segments never search but to make a connection. TIME-WAIT keeps the hold for Linux's 60 s. A host at 100 Gb/s can use all ports
in less, so when none is left, those 100 ms into TIME-WAIT are given out, as `connect` already did.

**`accept` sets its number aside.** Asking whether the table has room is enough for a call that does not wait. But while one waits, other
threads can take the last number, and the client would be lost after all. Linux reserves the number, and programs can see that it
does, so we do too.

**Control messages are not copied.** A call must use its arguments as they were on entry. Every socket reads its control messages
before it first waits, and no other thread runs until then, so a copy would only slow each `sendmsg`.

**An edge for each departure, only for those who listen.** Linux wakes a datagram socket's writers whenever a sent packet is freed.
Doing so always would add a callback to each packet of the main job. A send instead looks whether any waiter wants `POLLOUT`.

**A timeout of 1 µs has expired.** `recvmmsg` looks at its timeout only after a message, and then may wait for ever, on Linux too.
There a 1 ns timeout has always passed by then; here no time passes inside a call. Ending the wait at the deadline would differ from
Linux for long timeouts, and charging time would move results. So 1 µs or less counts as nothing left.

**Which sockets "set no priority".** If any `IP_TOS` counted as a choice, a QUIC library that only sets ECN bits would silently drop to
priority 0. If 0 never counted, a program could not choose the lowest. So 0 is a choice, unless it only clears the ECN bits.

## Found by reading, not by the suite

- A TCP `writev` whose second buffer was bad counted the first one's bytes and did not send them; `readv` gave them twice.
- `recvmmsg` on TCP lost an error that came after the first message.
- `SO_LINGER`, `MSG_EOR`, `IP_RECVOPTS`, `IP_PKTINFO`'s interface and `sock_diag`'s filters were accepted and ignored.
- After 2^32 binds a socket's serial number would be 0, which means unbound. It now has 64 bits. The other counters wrap as Linux's do,
  and `tests/net/datagram_test.cpp` takes each across its end.

**Taken back, and restored.** Without `OPT_TX_SWHW`, Linux gives no software transmit time for a packet that the NIC stamps. 1b81164 did
the same, and broke our own timestamp test. Our NIC stamps always, where a real one does only once it is told to, so programs would
have lost a time that they get on most machines. e801fe1 gave both again. But that left the flag accepted and ignored, and a
program that was written here would lose a time on a real NIC that stamps. So Linux's rule holds, and the flag is the upgrade step.

## Rules that sockets take from Linux

These hold for every kind of socket, as on Linux:

- A port is in use while a socket is bound to it, a connection has it, or for the 60 s of TIME-WAIT. A server that restarts on
  its port needs `SO_REUSEADDR`. When all 28,232 ephemeral ports are in use, those 100 ms into TIME-WAIT are given out again.
- A closed connection waits 60 s for its peer's FIN.
- `accept` takes its descriptor first, so clients stay in the backlog when it fails with `EMFILE`.
- A datagram socket gives an edge-triggered `EPOLLOUT` each time one of its packets leaves, but `SIGIO` for room only after it had none.
- `recvmmsg` looks at its timeout only after each message. With 1 µs or less left, it counts as expired.
