# IPv6 in IPv4's clothes

## The problem

Hosts had no IPv6. `iperf3 -6` stopped on both stacks, and Linux's PLB rehashed flows that had no label: it ran, changed nothing and said nothing.
Three things stood in the way.

- The model's stack knows an address as 32 bits, in every table and on every hot path. Its hot code had 68 bytes left of its limit.
- About thirty places read an IPv4 header: the worker, trimming, telemetry, own switches, goodput, both cards and the captures.
- On a link, the header's checksum field says who has written which checksums. IPv6 has no such field.

## Options

| Option | Cost | |
|---|---|---|
| Addresses of 128 bits, and a view that parses either header | A branch for each field that any packet reads, 24 more bytes in each pair of addresses, and a new place for the checksums' state | Not built |
| A second copy of the stack, as a template | Every piece of logic is compiled twice, and a socket on `::` belongs to both | Not built |
| Aliases, and an IPv4 layout on the link | A change of form at the edges | Chosen |

A run has few IPv6 addresses: one for each NIC, and `::1`. Each gets an alias in 240.128.0.0/9, and all others share three. The 40 bytes of an IPv6 header hold an IPv4 header with those
aliases, the flow label and the whole source address. The destination needs no more, since only a NIC's can be delivered. The length is true, so all timing is.

Switches, the engine, goodput, the audit and TCP's logic needed no change beyond the header's length. The worker mixes the label into the ports that ECMP hashes, so the descriptor and the engine do not know of it.
UDP's send is the one function that is compiled twice.

The price is that the other extension headers are opaque, and that the model's packets end at 65,535 bytes with their header.

**The prefix** is 2001:2::/48, the counterpart of 198.18.0.0/15. With a unique local one, RFC 6724 puts IPv4 first and glibc's older table does not, so programs would disagree.

**`multi off`** in `/etc/host.conf` makes glibc stop at a name's first line, and so never find its IPv6 address. It is on with `host.ipv6`, and a look-up then reads the whole of `/etc/hosts`.

## What it costs a run without it

Three milliseconds of load on 64 hosts keep their digests. Against 66127a4c they take 0.94 to 1.07 times the CPU with the bundled transport, and 0.97 to 1.02 with TCP: six pairs each, old and new at once on one
core of a busy machine. A run on Linux's stack kept its flow times and its peak memory. Its digest moved, by the line of `dmesg` that gave the image's sizes.

## PLB

Eight hosts in two racks with six uplinks each send 10 MB across at 10 Gb/s, by DCTCP. A flow alone takes 8.3 ms. The last one ends at, in ms:

| Seed | 1 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| Without PLB | 9.8 | 19.3 | 26.2 | 9.0 | 18.3 | 28.5 |
| PLB after 3 rounds | 12.7 | 14.4 | 16.6 | 12.0 | 14.8 | 16.0 |

Marks begin at 20 kB. PLB shortens each run whose data collides, and lengthens the two in which it does not. With Linux's 12 rounds and marks from 40 kB it changed none of the six runs.

The sysctl without `host.ipv6` is refused. That leaves programs that connect over IPv4, or set the sysctl themselves, so the port also watches each rehash, and names one that had no label to change.

## Why `sctp`'s times move

`sctp` uses IPv4, yet 184 of 241 flows changed with `host.ipv6`. Its library lists the host's addresses at its start, and two more addresses cost six system calls, or 60 ns.
Its timer ticks then come that much later, and the first flow that repeats a packet changes the rest. With `call_cost: 0s` all 241 are equal. So the program's own work differs, and the model does not.
