"""What ss and /proc/net say of a host's queues and connections."""
import pytest

from harness import experiment
from linux_hosts import python

SERVER = """
    import socket, subprocess, time
    inbox = socket.socket(type=socket.SOCK_DGRAM)
    inbox.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 10000)
    inbox.bind(("", 9))
    door = socket.create_server(("", 9), backlog=7)
    for _ in range(2):
        door.accept()[0].close()
    time.sleep(0.1)
    listed = subprocess.check_output(["ss", "-Htan"], text=True).splitlines()
    print(sorted(tuple(line.split()[:3]) for line in listed))
    fields = open("/proc/net/udp").readlines()[1].split()
    inbox.setblocking(False)
    waiting = 0
    try:
        while inbox.recv(9999):
            waiting += 1
    except BlockingIOError:
        print(waiting > 5, int(fields[4][9:], 16) >= 1000 * waiting, int(fields[-1]) + waiting)"""
CLIENT = """
    import socket, time
    ends = [socket.create_connection(("h0", 9)) for _ in range(4)]
    time.sleep(0.001)
    ends[0].close(), ends[3].send(bytes(123))
    for _ in range(50):
        socket.socket(type=socket.SOCK_DGRAM).sendto(bytes(1000), ("h0", 9))
    time.sleep(1)"""


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_queues_and_connections_that_no_process_holds_are_listed(lab, stack):
    output = lab.run(experiment(python(0, SERVER), python(1, CLIENT, start="1ms"), host={"stack": stack}))
    listed = [("ESTAB", "0", "0"), ("ESTAB", "123", "0"), ("FIN-WAIT-2", "0", "0"), ("LISTEN", "2", "7"),
              ("TIME-WAIT", "0", "0")]
    assert output.text(0) == f"{listed}\nTrue True 50\n"
