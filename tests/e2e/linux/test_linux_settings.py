"""A setting of Linux's stack is obeyed or refused."""
import pytest

from harness import GUESTS, fat_tree, program, slowlight
from linux_hosts import linux, on_linux, python, shell, write_module

IDLE = program(0, "true")


def test_a_program_cannot_take_the_name_of_the_kernels_log(lab):
    output = lab.run(on_linux(shell(0, "echo mine > dmesg || echo refused")))
    assert output.text(0) == "refused\n" and "Linux version" in output.text(0, "dmesg")


def test_nor_change_the_experiments_own_file_of_that_name(lab):
    (lab.inputs / "dmesg").write_text("old\n")
    script = "echo 1 >a; echo 1 >dmesg; echo 1 >>dmesg; mv a dmesg; mv dmesg b; cat dmesg; rm dmesg"
    output = lab.run(on_linux(program(0, "sh", "-c", script)))
    assert output.text(0) == "old\n" and "Linux version" in output.text(0, "dmesg").splitlines()[0]


def test_a_built_in_module_has_its_parameters_when_it_starts(lab):
    host = linux(parameters={"tcp_cubic": {"bic_scale": 50}})
    assert lab.run(on_linux(shell(0, "cat /sys/module/tcp_cubic/*/bic_scale"), host=host)).text(0) == "50\n"
    host = linux(parameters={"tcp_cdg": {"backoff_beta": 2000}})  # which it checks only as it starts
    output = lab.run(on_linux(IDLE, host=host), status=1)
    assert "tcp_cdg.backoff_beta" in output.process.stderr
    assert "tcp_cdg_register failed" in next(output.path.rglob("dmesg")).read_text()


@pytest.mark.parametrize("host, status, words", [
    (linux(qdisc="prio"), 2, "is prio, which needs options"),
    (linux({"net.core.default_qdisc": "red"}), 2, "is red, which needs options"),
    (linux({"net.core.busy_poll": 50}), 2, "cannot be obeyed"),
    (linux(parameters={"tcp_cubic": {"beta": "half"}}), 1, 'refused one of tcp_cubic.beta="half"'),
    (linux(parameters={"tcp_cubic": {"beta": 1024}}), 1, 'refused one of tcp_cubic.beta="1024"'),
    (linux({"net.core.rps_sock_flow_entries": 1000}), 1, 'has "1024" for /proc/sys/net/core/rps_sock'),
    (linux({"net.ipv4.conf.eth0.forwarding": 0, "net.ipv4.ip_forward": 1}), 1, 'has "1" for /proc/sys/net')])
def test_what_would_not_be_obeyed_is_named(lab, host, status, words):
    assert words in lab.run(on_linux(IDLE, host=host), status=status).process.stderr


def test_a_set_that_linux_sorts_is_no_difference(lab):
    host = linux({"net.ipv4.ip_local_reserved_ports": "2000,1000"})
    output = lab.run(on_linux(shell(0, "cat /proc/sys/net/ipv4/ip_local_reserved_ports"), host=host))
    assert output.text(0) == "1000,2000\n"


def test_a_qdisc_that_does_not_start_fails_the_run(lab):
    module = write_module(lab, "picky", """
        #include <net/pkt_sched.h>
        static int refuse(struct Qdisc *q, struct nlattr *options, struct netlink_ext_ack *ack) {
            return -EINVAL;
        }
        static struct Qdisc_ops picky = {.id = "picky", .init = refuse, .owner = THIS_MODULE};
        static int __init begin(void) { return register_qdisc(&picky); }
        module_init(begin);""")
    output = lab.run(on_linux(IDLE, host=linux(modules=[module], qdisc="picky")), status=1)
    assert "cannot start the qdisc picky" in output.summary["reason"]


def test_an_override_chooses_the_qdisc_in_either_form(lab):
    overrides = [{"hosts": "1-2", **linux({"net.core.default_qdisc": "fq"})},
                 {"hosts": 2, **linux(qdisc="sfq")}]
    output = lab.run(on_linux(shell("0-2", "cat /proc/sys/net/core/default_qdisc"),
                              host={"stack": "linux", "overrides": overrides}))
    assert [output.text(host) for host in range(3)] == ["fq_codel\n", "fq\n", "sfq\n"]
    assert output.digest in slowlight("run", output.path / "experiment.yaml", "-o", lab.path / "again").stdout


@pytest.mark.parametrize("mtu", [256, 1100])
def test_a_small_mtu(lab, mtu):
    output = lab.run(on_linux(program("all", GUESTS / "tcp", "{index}", "{flows}"),
                              topology=fat_tree(mtu=mtu),
                              traffic={"sizes": "20kB", "load": 0.05, "start": "2ms", "duration": "200us"}))
    assert output.summary["flows"]["finished"] == output.summary["flows"]["total"] > 0
    assert output.summary["packets"]["dropped"] == 0 and not output.summary["warnings"]


def test_busy_polling_spares_the_interrupts_delay_for_as_long_as_it_is_told(lab):
    code = """
        import socket, time
        door = socket.socket(type=socket.SOCK_DGRAM)
        door.bind(("", 9))
        door.connect(("{}", 9))
        for pause in 0, 1e-4, 0.03:
            {}"""
    trip = ("time.sleep(pause); start = time.time_ns(); door.send(b'x'); door.recv(9);"
            "print(time.time_ns() - start)")
    output = lab.run(on_linux(python(0, code.format("h7", "door.send(door.recv(9))")),
                              python(7, code.format("h0", trip), start="1ms"),
                              host=linux({"net.core.busy_read": 100000})))
    first, *later = map(int, output.text(7).split())
    assert max(later) < 27000 and first > 40000


def test_thousands_of_connections_stay_mptcp(lab):
    start = """
        import resource, socket
        resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
        ends = [socket.socket(proto=socket.IPPROTO_MPTCP) for _ in range(1500)]
        """
    server = start + "ends[0].bind(('', 80)); ends[0].listen(2000); __import__('time').sleep(0.2)"
    client = start + """for end in ends:
            end.connect(('h0', 80))
        print(len([end.getsockopt(284, 1, 256) for end in ends]))  # MPTCP_INFO fails after a fallback"""
    assert lab.run(on_linux(python(0, server), python(7, client, start="10ms"))).text(7) == "1500\n"
