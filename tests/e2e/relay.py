"""A TCP relay on loopback that can reset its connections, or swallow what they carry in either direction."""
import socket
import struct
import threading


class Relay:
    def __init__(self, target):
        host, port = target.split(":")
        self.target = host, int(port)
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        self.swallowed = set()  # of "in", toward the target, and "out"
        self.sockets = []
        self.seen = bytearray()  # the first megabytes that passed
        threading.Thread(target=self._accept, daemon=True).start()

    def reset(self):
        sockets, self.sockets = self.sockets, []
        for each in sockets:
            self._end(each)

    def close(self):
        self._end(self.server)
        self.reset()

    @staticmethod
    def _end(connection):
        try:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.shutdown(socket.SHUT_RD)
        except OSError:
            pass
        connection.close()

    def _accept(self):
        while True:
            try:
                near, _ = self.server.accept()
            except OSError:
                return
            try:
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            for each in near, far:  # before either pump can close one
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.sockets += near, far
            for source, sink, direction in (near, far, "in"), (far, near, "out"):
                threading.Thread(target=self._pump, args=(source, sink, direction), daemon=True).start()

    def _pump(self, source, sink, direction):
        try:
            while data := source.recv(1 << 20):
                if len(self.seen) < 8 << 20:
                    self.seen += data
                if direction not in self.swallowed:
                    sink.sendall(data)
        except OSError:
            pass
        if direction not in self.swallowed:
            self._end(sink)
