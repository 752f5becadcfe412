"""What DPDK needs of a host, tried without DPDK."""
import json
import shutil
from pathlib import Path

import pytest

from harness import TEST_GUESTS, experiment, fat_tree, program, slowlight


def run(lab, *scripts, host={}, **settings):
    """Runs one script on each of the first hosts."""
    shutil.copy(Path(__file__).with_name("rings.py"), lab.inputs)
    start = "from rings import *; from time import sleep\n"
    programs = [program(i, "/usr/bin/python3", "-Bc", start + text) for i, text in enumerate(scripts)]
    output = lab.run(experiment(*programs, host={"nic_owner": "af_packet", **host}, **settings))
    slowlight("verify", output.path)
    return output


def test_a_loop_that_only_reads_a_ring_sees_its_packet_whether_or_not_it_is_skipped(lab, request):
    settings = experiment(program(0, TEST_GUESTS / "ring_spin"), program(1, "ping", "-c1", "h0", start="1ms"),
                          host={"cpu": "counted"})
    skipped = lab.run(settings)
    assert skipped.text(0) == "got 98 bytes\n"
    request.getfixturevalue("every_round")
    assert lab.run(settings).digest == skipped.digest


def test_a_loop_that_spins_on_a_ring_between_rare_packets_is_not_saturated(lab):
    output = lab.run(experiment(program(0, TEST_GUESTS / "ring_spin", 600),
                                program(1, "ping", "-q", "-c600", "-i0.001", "h0", start="1ms"),
                                host={"cpu": "counted"}))
    assert output.text(0) == "got 98 bytes\n"
    assert output.summary["counters"]["saturated_ns"] == 0
    assert "limited" not in str(output.summary["warnings"])


def test_the_hosts_stack_is_silent_while_a_program_owns_the_nic_and_a_full_ring_drops(lab):
    output = run(lab, "q = Queue()\nfor count in 10, 1: sleep(1); q.send([frame(1)] * count)\n"
                      "sleep(1); print([packet[9] for _, packet in q.received()])",
                 "q = Queue(4); sleep(1.5); print(len(q.received())); del q; sleep(2)")
    assert (output.text(0), output.text(1)) == ("[]\n", "4\n")  # no ICMP error, even for the last
    counters = output.summary["counters"]
    assert (counters["drops_socket_full"], counters["drops_port_closed"]) == (6, 1)


def test_frames_that_wait_for_the_nic_leave_with_no_further_call_even_after_a_close(lab):
    output = run(lab, "sleep(1); Queue().send([frame(1, port, 1212) for port in range(64)]); sleep(1)",
                 "q = Queue(); sleep(2); times, packets = zip(*q.received())\n"
                 "assert [packet[21] for packet in packets] == list(range(64))\n"
                 "print({after - before for before, after in zip(times, times[1:])})",
                 host={"socket_buffer": "10kB"}, topology=fat_tree(rate="1Gbps"))
    assert output.text(1) == "{10000}\n"


def test_a_flow_keeps_its_queue_unless_that_is_full_and_may_roll_over(lab):
    receiver = """queues = [Queue(16, fanout={}) for _ in range(4)]; sleep(2)
print([[packet[21] for _, packet in queue.received()] for queue in queues])"""
    sender = "sleep(1); Queue().send([frame(1, i % 8) for i in range(16)] + [frame(2), frame(3)] * 20)"
    output = run(lab, sender, *map(receiver.format, (1, 1, "ROLLOVER")))
    spread, fixed, rolled = (json.loads(output.text(host)) for host in (1, 2, 3))
    assert sorted(port for ports in spread for port in set(ports)) == list(range(8))
    assert sum(map(len, spread)) == 16 > max(map(len, spread))
    assert sorted(map(len, fixed)) == [0, 0, 0, 16] and sorted(map(len, rolled)) == [0, 0, 4, 16]


def test_frames_are_marked_and_trimmed_at_their_own_priority(lab):
    sender = "q = Queue(); sleep(1); q.send([frame(2, size=1500, tos=0x66)] * 64); sleep(1)"
    output = run(lab, sender, sender,
                 "q = Queue(128); sleep(2); print([[len(packet), packet[1]] for _, packet in q.received()])",
                 switch={"trim": {}, "port_buffer": "40kB", "ecn": {"min": "5kB", "max": "5kB"}})
    packets, counters = json.loads(output.text(2)), output.summary["counters"]
    assert len(packets) == 128 and counters["peak_queue_bytes_3"] > 20_000
    assert sum(size < 1500 for size, _ in packets) == counters["trims"] > 0
    assert sum(tos & 3 == 3 for _, tos in packets) == counters["marks"] > 0


def test_a_host_keeps_its_nic_unless_the_experiment_gives_it_away(lab):
    output = run(lab, "try: Queue()\nexcept OSError as error: print(error.strerror)",
                 host={"nic_owner": "stack"})
    assert output.text(0) == "Protocol not available\n"
    assert "host.nic_owner" in " ".join(output.summary["unsupported_calls"])


def test_frames_arrive_as_they_were_written_and_a_capture_beside_the_sender_has_them_too(lab):
    frames = """import random; random.seed(1); frames = []
for i in range(60):  # their ends mostly repeat, and TCP's or UDP's checksum would be zero
    data = bytearray(frame(2, size=random.choice([100, 900, 1500])))
    data[23], data[random.choice([58, -1 if i > 40 else 59])] = (6, 17, 253)[i % 3], i
    frames.append(bytes(data))
q = Queue(128)
"""
    captured = """s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
sleep(2); q.send(frames); print(all(s.recv(2000)[34:] == data[34:] for data in frames)); sleep(1)"""
    receiver = """sleep(3)
print(sorted(got[20:] for _, got in q.received()) == sorted(sent[34:] for sent in frames * 2))"""
    output = run(lab, frames + "sleep(1); q.send(frames); sleep(1)", frames + captured, frames + receiver)
    assert output.text(1) == output.text(2) == "True\n"


def test_bad_frames_are_named_and_those_behind_them_leave(lab):
    output = run(lab, """sleep(1); q = Queue()
q.send([frame(1)], length=1 << 31)
print(q.send([frame(1, ether_type=0x88b5), frame(200), frame(1, size=1501), frame(1)[:40], frame(1)]))
try: Queue(loss=0).send([frame(1, size=1501), frame(1)])
except OSError as error: print(error.strerror)""", "q = Queue(); sleep(2); print(len(q.received()))",
                 topology=fat_tree(mtu=1500))
    assert (output.text(0), output.text(1)) == ("114\nMessage too long\n", "1\n")
    named = " ".join(output.summary["unsupported_calls"])
    for words in "impossible length", "Ethernet type", "no host's address", "the MTU", "no such packet":
        assert words in named


def test_only_a_file_of_huge_pages_grows_when_it_is_mapped(lab):
    output = run(lab, """import ctypes, os
for folder in "/dev/hugepages", "/dev/shm":
    fd = os.open(folder + "/file", os.O_CREAT | os.O_RDWR)
    ctypes.CDLL(None).mmap(None, 4 << 20, mmap.PROT_WRITE, mmap.MAP_SHARED, fd, ctypes.c_long(2 << 20))
    print(os.fstat(fd).st_size >> 20)""", host={"huge_pages": 8})
    assert output.text(0) == "6\n0\n"


def test_only_a_host_with_huge_pages_shows_and_maps_them(lab):
    script = """import ctypes, os
print(os.path.isdir("/dev/hugepages"), "hugetlbfs" in open("/proc/mounts").read(), end=" ")
for size_bits in 0, 21, 30:
    try:
        pages = mmap.mmap(-1, 2 << 20, mmap.MAP_PRIVATE | 0x40000 | size_bits << 26)
        print(ctypes.addressof(ctypes.c_char.from_buffer(pages)) % (2 << 20), end=" ")
    except OSError: print("none", end=" ")"""
    output = run(lab, script, script,
                 host={"nic_owner": "stack", "overrides": [{"hosts": 1, "huge_pages": 8}]})
    assert (output.text(0), output.text(1)) == ("False False none none none ", "True True 0 0 none ")


def test_files_of_huge_pages_come_from_their_pool_and_leave_the_room_for_other_files(lab):
    output = run(lab, """import os
def state(): print(open("/sys/kernel/mm/hugepages/hugepages-2048kB/free_hugepages").read().strip(),
                   os.statvfs("/tmp").f_bfree * 4096 >> 20)
def mapped(fd, pages):
    os.ftruncate(fd, pages << 21)
    return mmap.mmap(fd, pages << 21)
memory = mapped(os.open("/dev/hugepages/file", os.O_CREAT | os.O_RDWR), 600)
memory[::1 << 21] = bytes([1]) * 600
state()
fd = os.memfd_create("more", os.MFD_HUGETLB)
try: mapped(fd, 101)
except OSError as error: print(error.strerror)
mapped(fd, 100); state()
os.close(fd); state()""", host={"huge_pages": 700})
    assert output.text(0) == "100 1024\nCannot allocate memory\n0 1024\n100 1024\n"


@pytest.mark.parametrize("send", [
    "Queue().send(frames)",
    "for each in frames: socket.socket(socket.AF_PACKET, socket.SOCK_RAW).sendto(each, ('eth0', 0))"],
    ids=["ring", "call"])
def test_a_frames_trailer_takes_its_time_and_a_wrong_ip_checksum_stays_wrong(lab, send):
    output = run(lab, f"""sleep(1); frames = [frame(1) + bytes(1112)] * 3
frames.append(frames[0][:24] + b"xx" + frames[0][26:])\n{send}\nsleep(1)""",
                 "q = Queue(); sleep(2); times, packets = zip(*q.received())\n"
                 "print({*map(len, packets)}, times[2] - times[1],"
                 " [int.from_bytes(packet[:20], 'big') % 0xffff == 0 for packet in packets])",
                 topology=fat_tree(rate="1Gbps"))
    assert output.text(1) == "{1212} 10000 [True, True, True, False]\n"


def test_a_full_ring_beside_the_stack_drops_too(lab):
    sender = ("sleep(1); end = socket.socket(type=socket.SOCK_DGRAM)\n"
              "for _ in range(100): end.sendto(bytes(1000), ('198.18.0.2', 9))\nsleep(1)")
    reader = """end = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
end.setsockopt(SOL_PACKET, VERSION, 1)
end.setsockopt(SOL_PACKET, RX_RING, struct.pack("4I", 4096, 4, 2048, 8))
sleep(2); print(*struct.unpack("II", end.getsockopt(SOL_PACKET, 6, 8)))"""
    output = run(lab, sender, reader, host={"nic_owner": "stack"})
    assert output.text(1) == "100 92\n" and output.summary["counters"]["drops_socket_full"] == 92


def test_anonymous_huge_pages_come_from_the_pool(lab):
    output = run(lab, """import os
def state(): os.write(1, open("/sys/kernel/mm/hugepages/hugepages-2048kB/free_hugepages", "rb").read())
for kind in mmap.MAP_PRIVATE, mmap.MAP_SHARED:
    def mapped(pages): return mmap.mmap(-1, pages << 21, kind | 0x40000)  # MAP_HUGETLB
    first = mapped(10); state()
    try: mapped(7)
    except OSError as error: print(error.strerror, flush=True)
    if os.fork() == 0: second = mapped(6); state(); os._exit(0)
    os.wait(); first.close(); state()""", host={"huge_pages": 16})
    assert output.text(0) == "6\nCannot allocate memory\n0\n16\n" * 2


def test_so_do_those_of_system_v_segments(lab):
    output = run(lab, """import ctypes
libc = ctypes.CDLL(None, use_errno=True)
libc.shmat.restype = ctypes.c_void_p
def state(): print(open("/sys/kernel/mm/hugepages/hugepages-2048kB/free_hugepages").read(), end="")
def segment(size): return libc.shmget(0, ctypes.c_size_t(size), 0o4600)  # SHM_HUGETLB
first = segment((9 << 21) + 1); state()
print(segment(7 << 21), ctypes.get_errno())
at = libc.shmat(first, None, 0); ctypes.memset(at + (10 << 21) - 1, 1, 1); print(at % (1 << 21))
libc.shmctl(first, 0, None); state()  # IPC_RMID
libc.shmdt(ctypes.c_void_p(at)); state()""", host={"huge_pages": 16})
    assert output.text(0) == "6\n-1 12\n0\n6\n16\n"
