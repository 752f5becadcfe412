"""Stock tools load Linux's programs and ours, and what cannot be done is refused by name."""
import shutil
import subprocess

import pytest
import yaml

from bpf_hosts import compile_bpf, discarded_at, flows_over, with_bpf
from harness import ROOT, experiment, program, slowlight
from linux_hosts import linux, python, shell
from stock import run_everywhere

SELFTESTS = "linux-source-6.12/tools/testing/selftests/bpf"
BUSY = {"sizes": "websearch", "load": 0.6, "start": "1ms", "duration": "3ms"}

# bpf(command, the first words of its attributes) gives the result, or the negated errno.
CALL = """
        import ctypes, mmap, os, socket, struct
        libc = ctypes.CDLL(None, use_errno=True)
        kept = []
        def at(data):
            kept.append(ctypes.create_string_buffer(data, len(data) + 1))
            return ctypes.addressof(kept[-1])
        def bpf(command, layout, *words):
            attributes = ctypes.create_string_buffer(struct.pack(layout, *words), 128)
            result = libc.syscall(321, command, attributes, 128)
            return result if result >= 0 else -ctypes.get_errno()
        def load(kind, *code):
            code = b"".join(struct.pack("BBhi", *each) for each in (*code, (0xb7, 0, 0, 0), (0x95, 0, 0, 0)))
            return bpf(5, "IIQQIIQII16s", kind, len(code) // 8, at(code), at(b"GPL"), 0, 0, 0, 0, 0, b"mine")
        def fails(action):
            try:
                action()
            except OSError as error:
                return error.errno"""


def times(output):
    return [int(flow["fct_ns"]) for flow in output.table("flows.csv")]


def results_of(lab, code, **host):
    output = lab.run(experiment(python(0, CALL + code), host=with_bpf() | host))
    assert output.text(0, "stderr") == ""
    return output.text(0).split(), set(output.summary["unsupported_calls"])


def test_the_example_gives_the_flow_times_of_the_same_algorithm_as_a_module(lab):
    settings = yaml.safe_load((lab.inputs / "experiment.yaml").read_text())
    settings["traffic"]["duration"] = "2ms"
    ours = lab.run(settings)
    shutil.copytree(ROOT / "examples/kernel-module/gentle", lab.inputs / "gentle")
    settings["host"]["linux"]["modules"] = ["./gentle"]
    del settings["programs"][0]
    default = lab.run(settings)
    settings["host"]["linux"]["sysctl"]["net.ipv4.tcp_congestion_control"] = "gentle"
    assert times(ours) == times(lab.run(settings)) != times(default)


def test_linuxs_own_dctcp_gives_the_flow_times_of_the_built_in_one(lab):
    subprocess.run(["tar", "-xf", "/usr/src/linux-source-6.12.tar.xz", "-C", lab.path, SELFTESTS], check=True)
    dumped = lab.run(experiment(shell(0, "bpftool btf dump file /sys/kernel/btf/vmlinux format c"),
                                host=with_bpf()))
    (lab.path / "vmlinux.h").write_text(dumped.text(0))
    for name in "bpf_dctcp", "bpf_cubic":
        compile_bpf(lab.path / SELFTESTS / "progs" / f"{name}.c", lab.inputs / f"{name}.o", "-mcpu=v3",
                    f"-I{lab.path}", f"-I{lab.path / SELFTESTS}")

    def over(*choice):
        return experiment(*flows_over(*choice), host=with_bpf(), traffic=BUSY,
                          switch={"ecn": {"min": "100kB"}})

    # The file also holds one that Linux must refuse. Loading draws random numbers, so both runs do it.
    load = "bpftool struct_ops register bpf_dctcp.o || true"
    loaded = run_everywhere(lab, over("bpf_dctcp", load), kill_ns=2_000_000)
    assert loaded.summary["counters"]["marks"] > 1000
    assert times(loaded) == times(lab.run(over("dctcp", load)))
    cubic = lab.run(over("bpf_cubic", "bpftool struct_ops register bpf_cubic.o"))  # which asks for CONFIG_HZ
    assert cubic.text(0).endswith("= bpf_cubic\n") and all(times(cubic))


def test_xdp_filter_drops_a_port_while_it_is_loaded(lab):
    settings = experiment(
        shell(0, """xdp-filter load eth0; xdp-filter port 9003; xdp-loader status; sleep 0.006
                    xdp-filter status; xdp-filter unload eth0; ip link show eth0; sleep 0.01"""),
        *(program(host, "./drive", "send", "h0", 1, 1000, start=start)
          for host, start in [(1, "3ms"), (7, "12ms")]),
        host=with_bpf())
    output = run_everywhere(lab, settings)
    count = yaml.safe_load(output.text(1))["sent"][3]
    assert [row["src"] for row in discarded_at(output, 0)] == ["1"] * count
    lines = [line.split() for line in output.text(0).splitlines()]
    assert ["9003", "dst,tcp,udp", str(count)] in lines
    assert ["eth0", "xdp_dispatcher", "native"] in [line[:3] for line in lines]
    assert "xdp" not in lines[-2]


@pytest.mark.parametrize("attach", [
    "ip link set eth0 xdp pinned /sys/fs/bpf/all/xdp_mirror",
    "bpftool net attach xdp name xdp_mirror dev eth0",
    "tc qdisc add dev eth0 clsact; tc filter add dev eth0 ingress bpf da pinned /sys/fs/bpf/all/tc_mirror"])
def test_what_one_tool_pins_another_attaches_and_it_outlasts_its_pins(lab, attach):
    script = f"""bpftool prog loadall programs.bpf.o /sys/fs/bpf/all; {attach}; rm -r /sys/fs/bpf/all
                 sleep 0.01; bpftool net; bpftool prog | grep -o 'name [a-z_]*'"""
    output = lab.run(experiment(shell(0, script), program(5, "./drive", "ask", "h0", 1, 500, start="1ms"),
                                host=with_bpf()))
    assert sum(yaml.safe_load(output.text(5))["sent"]) == 500
    assert "eth0(2)" in output.text(0)
    left = [line for line in output.text(0).splitlines() if line.startswith("name ")]
    assert [name[-7:] for name in left] == ["_mirror"]


def test_descriptors_and_mappings_are_a_processs_own(lab):
    printed, refused = results_of(lab, """
        array = bpf(0, "5I", 2, 4, 8, 1024, 1024)
        view = mmap.mmap(array, 8192)
        if os.fork() == 0:
            os.dup2(array, 77), os.close(array)
            print(bpf(2, "IQQ", 77, at(b"\\1\\0\\0\\0"), at(b"by child")))
            print(bpf(1, "IQQ", array, 0, 0), flush=True)
            view[8184:] = b"the last"
            os._exit(0)
        os.wait()
        print(bpf(1, "IQQ", array, at(b"\\xff\\3\\0\\0"), at(bytes(8))), kept[-1].value[4:].decode())
        print(view[11:16].decode(), bpf(1, "IQQ", 1, 0, 0), os.readlink(f"/proc/self/fd/{array}"))
        print(fails(lambda: mmap.mmap(array, 12288)))
        view.close()
        print(bpf(22, "I", array), fails(lambda: mmap.mmap(array, 4096)))
        print(bpf(6, "QI", at(b"/tmp/map"), array), bpf(6, "QI", at(b"/sys/fs/bpf/map"), 1))
        door = socket.socket(type=socket.SOCK_DGRAM)
        door.bind(("127.0.0.1", 9)), door.setblocking(False)
        door.setsockopt(socket.SOL_SOCKET, 50, load(1))  # SO_ATTACH_BPF, of a filter that takes nothing
        door.sendto(b"?", ("127.0.0.1", 9))
        print(fails(lambda: door.recv(9)))""")
    assert printed == "0 -9 0 last child -22 anon_inode:bpf-map 22 0 1 -1 -22 11".split() and not refused


def test_what_is_not_supported_is_refused_by_name(lab):
    printed, refused = results_of(lab, """
        print(bpf(0, "4I", 4, 4, 4, 1), load(13), load(31), load(6, (0x85, 0, 0, 14)))
        each = bpf(0, "4I", 6, 4, 8, 1)
        print(*(bpf(2, "IQQ", each, at(bytes(4)), at(struct.pack("QQ", 5, other))) for other in (0, 1)))""",
                                  cores=2)
    assert printed == ["-22"] * 4 + ["0", "-22"]
    assert refused == {"BPF map of type perf_event_array (a ringbuf works)", "BPF program of type sock_ops",
                       "BPF program of type syscall",
                       "BPF per-CPU value for a core but the first: it needs host.cores: 1"}


@pytest.mark.parametrize("host", [{}, linux()], ids=["model", "linux"])
def test_a_host_without_bpf_names_the_remedy(lab, host):
    code = """
        print(bpf(0, "4I", 2, 4, 8, 1), fails(lambda: socket.socket(44, socket.SOCK_RAW)))
        print(os.path.exists("/sys/fs/bpf"), os.path.exists("/sys/kernel/btf"))"""
    output = lab.run(experiment(python(0, CALL + code), host=host))
    assert output.text(0).split() == ["-38", "97", "False", "False"]
    for what in "bpf", "AF_XDP":
        assert f"{what}: set host.stack to linux, and host.linux.bpf to true" in output.process.stdout


def test_a_counted_cpu_is_refused(lab):
    file = lab.inputs / "counted.yaml"
    file.write_text(yaml.safe_dump(experiment(program(0, "true"), host=with_bpf() | {"cpu": "counted"})))
    assert "instructions of BPF programs are not counted" in slowlight("kernel", file, status=2).stderr


def test_a_map_cannot_be_frozen_while_any_process_has_a_writable_mapping(lab):
    printed, _ = results_of(lab, """
        array, other = (bpf(0, "5I", 2, 4, 8, 1024, 1024) for _ in range(2))
        bpf(6, "QI", at(b"/sys/fs/bpf/map"), array)
        again = bpf(7, "Q", at(b"/sys/fs/bpf/map"))
        view, shown = mmap.mmap(array, 4096, offset=4096), mmap.mmap(array, 4096, prot=mmap.PROT_READ)
        print(bpf(22, "I", array), bpf(22, "I", again), bpf(22, "I", other))
        heard, told = os.pipe()
        if os.fork() == 0:
            os._exit(len(os.read(heard, 1)))
        view.close()
        print(bpf(22, "I", again))
        os.write(told, b"."), os.wait()
        print(bpf(22, "I", again))""")
    assert printed == ["-16", "-16", "0", "-16", "0"]


UMEM = """
        import time
        def register(memory, size):
            door = socket.socket(44, socket.SOCK_RAW)
            address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
            door.setsockopt(283, 4, struct.pack("QQII", address, size, 2048, 0))  # XDP_UMEM_REG
            return door
        def in_child(action):
            if os.fork() == 0:
                action(), os._exit(0)
            os.wait()
        memory = mmap.mmap(-1, 1 << 17, flags=mmap.MAP_PRIVATE)
"""


@pytest.mark.parametrize("end", ["pass", "door.close()", "door.close(), time.sleep(1)"])
def test_a_child_gets_a_copy_of_what_is_or_was_a_umem(lab, end):
    printed, refused = results_of(lab, UMEM + f"""
        door = register(memory, 1 << 16)
        memory[5000] = 1
        {end}
        def change():
            print(memory[5000], flush=True)
            memory[5000] = 2
        in_child(change), in_child(change)
        print(memory[5000])""")
    assert printed == ["1"] * 3 and not refused


def test_what_was_a_umem_can_be_discarded_grown_and_registered_again(lab):
    printed, refused = results_of(lab, UMEM + """
        memory[5000], memory[9000] = 1, 2
        register(memory, 1 << 16).close()
        memory.madvise(mmap.MADV_DONTNEED, 4096, 4096)
        register(memory, 1 << 17).close()
        memory.resize(1 << 20)
        print(memory[5000], memory[9000], memory[-1])""")
    assert printed == ["0", "2", "0"] and not refused


def test_af_xdp_sends_what_a_parent_stores_and_counts_what_the_card_refuses(lab):
    code = """
        door = register(memory, 1 << 16)
        for ring in 3, 5, 6:  # for sending, filling and completing
            door.setsockopt(283, ring, 16)
        producer, _, entries, _ = struct.unpack_from("4Q", door.getsockopt(283, 1, 128), 32)
        ring = mmap.mmap(door.fileno(), entries + 16 * 16, offset=0x80000000)
        libc.bind(door.fileno(), struct.pack("HHIII", 44, 2, socket.if_nametoindex("eth0"), 0, 0), 16)
        in_child(lambda: None)
        for index, (size, kind) in enumerate([(1500, 0x800)] * 5 + [(1520, 0x800)] * 2 + [(100, 0x806)]):
            ends = [socket.inet_aton(socket.gethostbyname(name)) for name in ("h0", "h1")]
            struct.pack_into("!HBxH4xBB2x4s4s", memory, 2048 * index + 12, kind, 0x45, size, 64, 253, *ends)
            struct.pack_into("QI", ring, entries + 16 * index, 2048 * index, 14 + size)
        struct.pack_into("I", ring, producer, 8)
        for _ in range(8):
            libc.sendto(door.fileno(), None, 0, socket.MSG_DONTWAIT, None, 0), time.sleep(2e-5)"""
    settings = experiment(python(0, CALL + UMEM + code), host={"overrides": [{"hosts": 0, **with_bpf()}]})
    settings["topology"]["mtu"] = 1500
    output = lab.run(settings)
    assert output.summary["packets"]["sent"] == 5
    assert output.table("unsent.csv") == [{"host": "0", "dropped": "3"}]


@pytest.mark.parametrize("mode", ["native", "skb"])
def test_a_fragment_that_xdp_drops_is_discarded(lab, mode):
    send = "import socket; socket.socket(type=socket.SOCK_DGRAM).sendto(bytes(6000), ('h0', 9))"
    output = lab.run(experiment(shell(0, f"xdp-filter load --mode {mode} --policy deny eth0; sleep 0.01"),
                                python(1, send, start="5ms"), host=with_bpf()))
    assert [row["reason"] for row in output.table("drops.csv.zst")] == ["discarded"] * 2
