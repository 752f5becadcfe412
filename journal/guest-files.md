# The guests' file system

Workers hold nothing but the `slowlight` file, results may not depend on a machine, and a run must resume after its
programs were rebuilt. So guests cannot simply be given the real file system.

## Copy at first use

Shipping a declared set of files is simplest, but nobody can declare it: `import asyncio` alone reads about 110 files and
folders (18 MB) through paths computed at run time. Copying all of `/usr` at launch takes minutes. So a lookup travels
from the guest to its worker to the coordinator, once, and the answer is pinned.

That alone fails the commonest case, a rebuild while a run goes on: a program that starts late would abort the run.
Programs, their libraries and the files that their arguments name are therefore pinned at launch. We thought of pinning
all small files of the experiment's folder as well, and did not: that folder is often a home folder, and they would be
copied into an output folder that gets passed around.

Guests ask for one path component at a time, because their written files and links lie over the launcher's. We expected
to need whole-path requests for speed and never built them: 4,096 copies of the dynamically linked `/bin/true` ran in 2.9 s
from launch to summary, with 16 threads on 32 cores that others loaded to about 55.

## What may be seen

"The experiment's folder and the system's software" was the first rule, and the examples broke it at once: a program is
in `../build`, and its libraries wherever its RPATH says. Showing each program's folder would show a home folder for
`~/tool`. Instead any folder can be passed through, and outside the shown places only ELF files and executable scripts
exist. `/etc` has a list of what is allowed, since files that all users can read there still hold proxy passwords.

The working folder is always `/experiment`. With its real path, `realpath` makes one call a component, each call takes
virtual time, and moving the folder would change the digest.

## Made-up times and Python

With one date on every file, Python takes each installed `.pyc` for stale. Eight hosts importing asyncio cost 1.3 to 1.6
CPU-seconds with valid compiled modules and 3.0 to 4.3 when made to compile them (three runs each). Installed `.py`
files therefore keep their true time.

## Generated files are not stored

`/etc/hosts` for 32,768 hosts is 720 kB, more than a guest's whole memory budget. Built-in files are printed anew for each
read, and all but the part asked for is dropped. Lines of one length let a read skip the rest without formatting them.

We did the same for `/proc`, and that was wrong: a file read in pieces was joined from two versions whenever a number grew
by a digit in between. A file that varies is now printed once for each read from its start, as Linux does, and the open file
keeps that text.

## Shared mappings are filled on demand

Written files lie in the host's block, and a shared mapping shows those same pages. At first `mmap` gave memory to its whole
length at once. etcd maps 10 GiB of a 32 kB database, which took the host's whole gigabyte for files, and its next write failed
with `ENOSPC`. Worse, what did not fit was mapped as private zeros, so stores there were lost without a word.

Refusing such a mapping would have been honest, but bbolt and LMDB both work this way. Mapping new pages when the file grows
cannot be done, since only a process can change its own mappings, and the writer may be another. So a mapping starts with the
pages that exist, and the rest is inaccessible: a fault, or a call's check of a pointer, fills the hole or raises `SIGBUS`, which
takes no virtual time. The price is that `mprotect` cannot be passed on for such a mapping, for it would open the holes. We missed
that the rehearsal of a polling loop calls it too, and lost stores again until both went through one function.

A file that had ever been mapped also kept its memory for good, because we thought that mappings were not tracked. They are: each
holds its file open. Eight of forty 32 MiB scratch files in a row found no room.

## What stock programs taught us

Of five Debian programs not tried before, four ran at once: iperf 2, socat, rsync with its daemon, and wget with BusyBox's
server. dnsmasq stopped for want of `inotify`, and rsync had gone on without `chroot`. The kind is file services that a
daemon takes for granted, so we added those two and `splice`. We had also guessed that nothing needs hard links;
`sem_open` does, and with it Python's multiprocessing.

Two programs assume that a machine has been up for a while, and `CLOCK_MONOTONIC` starts at 0 here. `ping` takes a
clock that shows 0 seconds for "nothing sent yet", and does not pause. SRT subtracts 10 ms from an unsigned time, and
loops for ever if it connects before then. Their examples start late.

A later round took 22 scenarios with some 40 programs that a transport researcher might bring, on one worker and on three.
Those that only move data all ran at once: aioquic, gRPC, ZeroMQ, HAProxy, Caddy, nghttp2, memcached, Mosquitto, wrk, irtt, qperf, NetPIPE
and D-ITG. The failures were nearly all in looking at the host, not in using its network:

| Program | What happened | Cause |
|---|---|---|
| nuttcp | Crashed | It does not check that `tcp_adv_win_scale` opened |
| UCX | Found no TCP device | It takes only symbolic links in `/sys/class/net` |
| tcpdump, hping3 | Refused to start | libpcap needs a packet ring. `TPACKET_V2` is enough, and it filters by itself. |
| `ss -i` | Showed no windows | No `NETLINK_SOCK_DIAG` |
| `ifstat`, `sar`, `ip -s`, psutil | No figures | No counters, and no `/proc/PID/task` |
| `setpriv`, `sshd` | Could not change user | `PR_SET_KEEPCAPS` was accepted and ignored; no such account |
| etcd | `ENOSPC` | The shared mapping above |

Seeded random sequences of socket and pipe calls, run natively and emulated, found more than reading did: `connect` reported success
on a connection that had been reset, and a named pipe did not have its name's inode. Each became a case of the ordinary tests. The
generator was not kept, since what still differs is mostly which of two errors a misuse gets, and that may vary between kernels.

We left `/proc/net/snmp` out. Its readers go by column, so the counts that we do not keep would have to be printed as zeros.

## How a change during a run is noticed

A file that changes before it is pinned aborts the run. That holds for a file that is deleted, or whose folder is exchanged or moved, and across a `resume`. A folder that is moved within its file system, with a link left in
its place, is unchanged. The launch notes the names, sizes and times of up to
10,000 entries below the experiment's folder and below each that is shown, the names in the folders that lead to those and to the programs,
and those of Python's packages, in the system and in the programs' installations. The machine's own logs and state in `/var` are no inputs.
A listing leaves out what was added since. Elsewhere status-change times tell, and a run that cannot be sure aborts: when a guest lists or misses
a file in a folder that has changed, say.

An error of the inputs' disk aborts the run, and `resume` goes on. Workers check their copies at every epoch, and read them through
at each checkpoint and at the end. A copy that is damaged or cannot be read is that machine's failure.
