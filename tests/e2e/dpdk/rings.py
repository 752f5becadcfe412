"""For guests: a queue of eth0, set up as DPDK's af_packet driver does it."""
import mmap
import socket
import struct

SOL_PACKET, RX_RING, VERSION, TX_RING, LOSS, FANOUT = 263, 5, 10, 13, 14, 18
ROLLOVER = 0x1000 << 16
FRAME_BYTES = 2048


def frame(to, port=9, size=100, tos=0, ether_type=0x800):
    return struct.pack("!12xHBBH4xBB2x4s4sHHH2x", ether_type, 0x45, tos, size, 64, 17, bytes([198, 18, 0, 1]),
                       bytes([198, 18, 0, to + 1]), port, 9, size - 20) + bytes(size - 28)


class Queue:
    def __init__(self, frames=64, fanout=None, loss=1):
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        shape = struct.pack("4I", 2 * FRAME_BYTES, frames // 2, FRAME_BYTES, frames)
        for name, value in (VERSION, 1), (LOSS, loss), (RX_RING, shape), (TX_RING, shape):
            self.socket.setsockopt(SOL_PACKET, name, value)
        self.memory = mmap.mmap(self.socket.fileno(), 2 * frames * FRAME_BYTES)
        self.socket.bind(("eth0", 3))
        if fanout is not None:
            self.socket.setsockopt(SOL_PACKET, FANOUT, fanout)
        self.frames, self.sent = frames, 0

    def send(self, frames, length=None):
        for data in frames:
            at = (self.frames + self.sent % self.frames) * FRAME_BYTES
            struct.pack_into(f"II24x{len(data)}s", self.memory, at, 1, length or len(data), data)
            self.sent += 1
        return self.socket.send(b"", socket.MSG_DONTWAIT)

    def received(self):
        """The nanoseconds and the IP packet of each frame. None is given back."""
        found = []
        for at in range(0, self.frames * FRAME_BYTES, FRAME_BYTES):
            status, _, kept, mac, net, _, nanoseconds = struct.unpack_from("IIIHHII", self.memory, at)
            if status & 1:
                found.append((nanoseconds, self.memory[at + net:at + mac + kept]))
        return found
