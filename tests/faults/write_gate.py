"""Sees each call by which a process, or one that it starts, takes room in a folder, and may refuse it.

See seccomp_unotify(2). The numbers are those of x86-64.
"""
import ctypes
import errno
import fcntl
import os
import select
import socket
import struct
import subprocess
from contextlib import suppress
from pathlib import Path

WRITE, PWRITE, WRITEV, OPEN, OPENAT = 1, 18, 20, 2, 257
# The calls that make a name, and which of their arguments are its folder and the name.
NAMING = {OPEN: (None, 0), OPENAT: (0, 1), 83: (None, 0), 258: (0, 1),  # and mkdir
          82: (None, 1), 264: (2, 3), 316: (2, 3),  # rename
          86: (None, 1), 265: (2, 3), 88: (None, 1), 266: (1, 2)}  # link and symlink
SECCOMP, SET_MODE_FILTER, NEW_LISTENER = 317, 1, 8
LOAD, JUMP_IF_EQUAL, RETURN, ALLOW, NOTIFY = 0x20, 0x15, 0x06, 0x7fff0000, 0x7fc00000
RECEIVE, SEND, CONTINUE = 0xc0502100, 0xc0182101, 1
AT_FDCWD = -100


def _install_filter(channel):
    calls = [WRITE, PWRITE, WRITEV, *NAMING]
    jumps = [(JUMP_IF_EQUAL, len(calls) - at, 0, call) for at, call in enumerate(calls)]
    steps = [(LOAD, 0, 0, 0), *jumps, (RETURN, 0, 0, ALLOW), (RETURN, 0, 0, NOTIFY)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    listener = ctypes.CDLL(None).syscall(SECCOMP, SET_MODE_FILTER, NEW_LISTENER, program)
    socket.send_fds(channel, [b"."], [listener])


def _growing_file(thread, call, arguments):
    """The file that the call would make or lengthen, if any."""
    proc = Path(f"/proc/{thread}")
    if call not in NAMING:
        file = proc / f"fd/{arguments[0]}"
        _, position, _, flags, *_ = (proc / f"fdinfo/{arguments[0]}").read_text().split()
        end = (arguments[3] if call == PWRITE else int(position)) + arguments[2]
        return file.readlink() if int(flags, 8) & os.O_APPEND or end > file.stat().st_size else None
    folder, name = NAMING[call]
    if call in (OPEN, OPENAT) and not arguments[name + 1] & os.O_CREAT:
        return None
    with open(proc / "mem", "rb", buffering=0) as memory:
        text = os.fsdecode(os.pread(memory.fileno(), 4096, arguments[name]).split(b"\0")[0])
    descriptor = AT_FDCWD if folder is None else ctypes.c_int(arguments[folder]).value
    path = (proc / ("cwd" if descriptor == AT_FDCWD else f"fd/{descriptor}")).readlink() / text
    return None if os.path.lexists(path) else path


class WriteGate:
    def __init__(self, command, **options):
        near, far = socket.socketpair()
        with near, far:
            self.process = subprocess.Popen(command, preexec_fn=lambda: _install_filter(far), **options)
            self.listener = socket.recv_fds(near, 1, 1)[1][0]

    def serve(self, folder, has_room):
        """Until the process exits. `has_room` is given the file."""
        ended = os.pidfd_open(self.process.pid)
        events = select.poll()
        for each in (self.listener, ended):
            events.register(each, select.POLLIN)
        while events.poll() == [(self.listener, select.POLLIN)]:
            notice = bytearray(80)
            with suppress(FileNotFoundError):  # The caller may be killed at any time.
                fcntl.ioctl(self.listener, RECEIVE, notice)
                number, thread, _, call, _, _, *arguments = struct.unpack("QIIiIQ6Q", notice)
                file = None
                with suppress(OSError):  # The call fails by itself.
                    file = _growing_file(thread, call, arguments)
                is_refused = file and file.is_relative_to(folder) and not has_room(file)
                verdict = (-errno.ENOSPC, 0) if is_refused else (0, CONTINUE)
                fcntl.ioctl(self.listener, SEND, struct.pack("QqiI", number, 0, *verdict))
        os.close(ended)
        os.close(self.listener)
        return self.process.wait()
