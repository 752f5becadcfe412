# The NIC and the UDP path

## The problem

The reference experiment sends and receives 650 million datagrams. A host handles about six each time it runs, and a
hundred other hosts have used its core since, so nothing of it is in the cache or the TLB. Instructions hardly matter;
copies and distinct pages do.

## Decisions

These were argued and not built both ways, except where figures are given.

**One copy each way.** A send writes headers and payload straight into the buffer from which the worker will read. A
socket's queue points into the area where the worker put the arrivals, and only what is unread when the host's turn ends is
copied. The price is a dangling pointer waiting to happen, so the unit tests wipe that area after every turn.

**The NIC pushes back and never drops.** Linux's queueing discipline drops a UDP sender's excess silently. Such a packet
has no number yet and was never on a link, so the audit could not account for it. The limit is for each priority, so that a
bulk sender cannot block control traffic. Waking senders at half, and not at each free slot, keeps a blocked sender from
costing a thread switch for every packet.

**`tx_delay` and `rx_delay` live in the stack.** Folding them into the links would lengthen the lookahead for free. But
then traces and `verify` would show times that no wire has, and hardware timestamps could not differ from software ones.
They are zero by default, and then cost one branch each.

**Loopback is an event, not a call.** Delivering at once would enter TCP from inside itself. Every call costs virtual
time, so the packet is there before the program's next call can look, as on Linux.

**IPv6 sockets exist and IPv6 addresses do not.** Many servers listen on `::`. Linux with IPv6 turned off on its
interfaces behaves just so, and programs already cope with that.

## What was measured

A profile of 128 hosts on one thread gave the socket calls and the stack about 8% of all CPU time, without the payload
copies. Nearly half of that was one instruction: the first store to a transmit buffer, whose page is cold. The bundled
transport's own code took 8–11%.

| Tried | Result |
|---|---|
| Prefetching the next buffer, one array of slots for all 8 priorities, and linking the per-packet functions together | Kept. The header's store still showed in later profiles, and the runs differed by less than identical runs did (3.2 to 5.1 s). |
| Keeping the arena's small objects in slabs of their own, apart from payloads | Dropped. The runtime's share fell by a tenth under TCP and rose by a fifth under UDP, and the guest's share, which it cannot affect, moved as much. |

The machine was shared and loaded beyond its cores throughout, and which core a run landed on mattered more than any of
these changes. They need a quiet machine to be judged.

## What a program can ask about its network

In a run of more than 131,070 hosts, each has a route to both subnets. Sending to an address in a subnet of the run that no host has
fails at once with `EHOSTUNREACH`, and to any other with `ENETUNREACH`.
Programs can ask about interfaces, addresses and routes by rtnetlink (`getifaddrs`, `ip addr`, `ip route get`), by the
`SIOCGIF*` ioctls, and by `ETHTOOL_GSET` and `ETHTOOL_GET_TS_INFO` for the link's rate and timestamps. They cannot change them.

| To look at | From inside a host |
|---|---|
| Packets and bytes | `/proc/net/dev`, `ip -s link`, `ifconfig`, `sar -n DEV`. As on Linux, the bytes of `eth0` include the Ethernet header. A packet counts when it starts to leave, or has arrived. |
| Connections | `ss -ti` shows the window, round trip and retransmissions of each socket that a process holds. `netstat` works too. |
| The packets themselves | `tcpdump` and other users of libpcap. A sent packet shows when it is given to the NIC. |
