"""Hosts that pause or crash, against arithmetic."""
import os
import random
from collections import Counter

import pytest

from differing_hosts import GUEST, MS, STACKS, numbers, pair, to_sink
from harness import GUESTS, experiment, fat_tree, program, slowlight
from inputs.test_identity import groups
from linux_hosts import python, shell
from stock import run_with_killed_worker

CPUS = [{}, {"cores": 2}, {"cpu": "counted"}, {"cpu": "counted", "cores": 2}]
NO_SHORTCUTS = {**os.environ, "SLOWLIGHT_TEST_WITHOUT": "skipping,quanta", "SLOWLIGHT_JITTER": "7"}


def playing(lab, player, rows, columns="src,dst,bytes,start_ns", **settings):
    (lab.inputs / "flows.csv").write_text(f"{columns}\n{rows}\n")
    return pair(program("all", GUESTS / player, "{index}", "{flows}"), traffic={"file": "flows.csv"},
                **settings)


def fault(host, effect, **times):
    return {"host": host, effect: True, **times}


def drops(output):
    slowlight("verify", output.path)
    return Counter(row["reason"] for row in output.table("drops.csv.zst"))


@pytest.mark.parametrize("cpu", CPUS)
def test_a_pause_takes_its_time_from_the_threads(lab, cpu):
    plain, paused = (numbers(lab.run(pair(program(0, GUEST, "spin"), host=cpu, faults=faults)), 0)[0]
                     for faults in ([], fault(0, "pause", at="500us", until="1500us")))
    assert paused[0] == pytest.approx(plain[0] / 2, abs=2)
    assert paused[3:] == pytest.approx([plain[3], plain[4] - MS], abs=100)


@pytest.mark.parametrize("cpu", [*CPUS, {"poll_backoff": 128}])
def test_a_timer_of_cpu_time_stands_still_in_a_pause(lab, cpu):
    output = lab.run(pair(program(0, GUEST, "profile"), host=cpu,
                          faults=fault(0, "pause", at="2ms", until="6ms")))
    assert numbers(output, 0) == [pytest.approx([9 * MS, 5 * MS], abs=50_000)]


def test_a_pause_in_which_a_sleep_ends_is_idle_time_once(lab):
    output = lab.run(pair(python(0, "import time; time.sleep(1); print(open('/proc/uptime').read())"),
                          faults=fault(0, "pause", at="500ms", until="2s")))
    assert [float(word) for word in output.text(0).split()] == pytest.approx([1002, 1002], abs=0.02)


@pytest.mark.parametrize("player, host", [("transport", {}), ("tcp", {}), ("rdma", {"rdma": {}})])
def test_a_player_is_ready_before_a_pause_at_time_zero(lab, player, host):
    output = lab.run(playing(lab, player, "0,1,9000,200000", host=host,
                             faults=fault(1, "pause", every="5ms", **{"for": "700us"})))
    assert 500_000 <= int(output.table("flows.csv")[0]["fct_ns"]) < 520_000 and not drops(output)


@pytest.mark.parametrize("stack", STACKS)
def test_packets_wait_for_a_paused_host_in_a_ring(lab, stack):
    output = lab.run(to_sink("source", 5000, 100, host={"stack": stack}, measure={"goodput": 1},
                             faults=fault("h1", "pause", at="50us", until="30ms")))
    rows = numbers(output, 1)
    assert [row[0] for row in rows] == list(range(4096)) and 30 * MS <= rows[0][3] < 30 * MS + 20_000
    assert drops(output) == {"discarded": 5000 - 4096}
    assert sum(int(row["bytes"]) for row in output.table("goodput.csv")) == 4096 * 16


@pytest.mark.parametrize("stack", STACKS)
def test_a_paused_hosts_tcp_stands_still(lab, stack):
    output = lab.run(playing(lab, "tcp", "0,1,30000000,1000000", host={"stack": stack},
                             faults=fault(0, "pause", at="2ms", until="300ms"),
                             trace={"packets": "all", "from": "2ms", "to": "300.1ms"}))
    tenths_of_ms = {int(row["time_ps"]) // 10**8 for row in output.table("trace.csv.zst")}
    assert tenths_of_ms & {*range(20, 3001)} == {20, 3000} and not drops(output)
    assert 300.4 * MS < int(output.table("flows.csv")[0]["fct_ns"]) < 302 * MS


def test_an_rdma_nic_goes_on_while_its_host_is_paused(lab):
    output = lab.run(playing(lab, "rdma", "0,1,500000,1000000", host={"rdma": {}}, measure={"goodput": 1},
                             faults=fault("all", "pause", at="1010us", until="5ms")))
    assert sum(int(row["bytes"]) for row in output.table("goodput.csv")
               if int(row["start_ns"]) < 2 * MS) >= 500_000
    assert 4 * MS <= int(output.table("flows.csv")[0]["fct_ns"]) < 4 * MS + 1000


def test_an_rdma_flow_that_starts_in_its_receivers_pause_finds_a_queue_pair(lab):
    output = lab.run(playing(lab, "rdma", "0,1,100000,49900000", host={"rdma": {}},
                             faults=fault(1, "pause", at="1ms", until="50ms")))
    assert 100_000 <= int(output.table("flows.csv")[0]["fct_ns"]) < 101_000 and not drops(output)


SERVER = """
    import ctypes, os, socket, time
    assert ctypes.CDLL(None).shmget(7, 4096, 0o3600) >= 0  # with IPC_CREAT and IPC_EXCL
    print(round(time.monotonic() - 1000, 1), sorted(filter(os.path.exists, ["kept", "/run/a", "/dev/shm/b"])),
          flush=True)
    os.makedirs("/run/a/deep")
    for name in "kept", "/run/a/deep/file", "/dev/shm/b":
        open(name, "w").close()
    listener = socket.socket()
    listener.bind(("", 9))
    listener.listen()
    while True:
        peer = listener.accept()[0]
        if os.fork() == 0:
            while peer.send(peer.recv(9)):
                pass
            os._exit(0)
"""
CLIENT = """
    import select, socket, time
    first = socket.create_connection(("h1", 9))
    first.send(b"one")
    print(first.recv(9), select.select([first], [], [], 2)[0])
    try:
        first.send(b"two")
        first.recv(9)
    except ConnectionResetError:
        second = socket.create_connection(("h1", 9))
        second.send(b"three")
        print(second.recv(9))
"""


@pytest.mark.parametrize("host", [{}, {"stack": "linux"}, {"cpu": "counted", "cores": 2}])
def test_a_crash_is_silent_and_the_host_comes_back_with_only_its_disk(lab, host):
    output = lab.run(pair(python(0, CLIENT, start="500ms"), python(1, SERVER),
                          shell(1, "date +%S.%1N", start="1500ms"), host=host, stop="5s",
                          faults=fault(1, "crash", at="1s", until="2s")))
    assert output.text(0) == "b'one' []\nb'three'\n"
    assert output.text(1) == "0.0 []\n2.0 ['kept']\n" and output.text(1, "stdout.2") == "02.0\n"
    assert "link_down" not in drops(output)


@pytest.mark.parametrize("stack", STACKS)
def test_an_interface_counts_anew_after_a_crash(lab, stack):
    output = lab.run(pair(shell(0, f"{GUEST} source 1 100000 >/dev/null; grep eth0 /proc/net/dev"),
                          host={"stack": stack}, faults=fault(0, "crash", at="1ms", until="2ms")))
    first, second = (line.split() for line in output.text(0).splitlines())
    assert first == second and first[10] == "1"


@pytest.mark.parametrize("stack", STACKS)
def test_a_crash_loses_what_the_nic_held(lab, stack):
    settings = to_sink("source", 3000, 0, host={"stack": stack},
                       faults=fault(0, "crash", at="1ms", until="2ms"))
    settings["topology"]["rate"] = "100Mbps"
    received = [row[0] for row in numbers(lab.run(settings), 1)]
    before = int(896_000 / (84 * 80))
    assert received[:2 * before] == 2 * list(range(before)) and received[before:] == sorted({*received})


@pytest.mark.parametrize("stack", STACKS)
@pytest.mark.parametrize("delay, pauses", [("0..1s", []), (0, [fault(1, "pause", at="50us", until="2ms")])])
def test_a_crash_loses_the_arrivals_that_wait(lab, stack, delay, pauses):
    output = lab.run(to_sink("source", 20, 100, host={"stack": stack, "rx_delay": delay},
                             faults=[*pauses, fault(1, "crash", at="1ms", until="2ms")],
                             measure={"goodput": 1}))
    assert drops(output) == {"discarded": 20} and not numbers(output, 1) and not output.table("goodput.csv")


@pytest.mark.parametrize("key, crashed", [("tx_delay", 0), ("rx_delay", 1)])
def test_a_delay_drawn_before_a_crash_holds_up_no_packet_after_it(lab, key, crashed):
    burst = f"[ -e sent ] || {{ : > sent; {GUEST} source 2000 100; }}"
    output = lab.run(pair(shell(0, burst, start="100us"), program(0, GUEST, "source", 1, 0, start="5ms"),
                          program(1, GUEST, "sink"), host={key: {"min": 0, "p99": 0, "max": "1s"}},
                          seed=2, faults=fault(crashed, "crash", at="3ms", until="4ms")))
    assert 5 * MS < numbers(output, 1)[-1][2] < 5 * MS + 5000


@pytest.mark.parametrize("stack", STACKS)
def test_a_crash_loses_the_fragments_that_have_come(lab, stack):
    send = "import socket; socket.socket(type=socket.SOCK_DGRAM).sendto(bytes(40000), ('h1', 9))"
    settings = pair(python(0, send), program(1, GUEST, "sink"), host={"stack": stack}, stop="50ms",
                    faults=fault(1, "crash", at="12ms"))
    settings["topology"]["rate"] = "10Mbps"  # so 3.4 ms on each of two links
    assert drops(lab.run(settings))["discarded"] == 2


def test_a_crash_ends_queue_pairs_silently_and_new_ones_work(lab):
    ping = "rping -a 198.18.0.2 -V"
    client = shell(0, f"timeout 1 {ping} -c 2> first || true; {ping} -c -C 3 -v", start="1ms")
    output = lab.run(pair(client, shell(1, f"{ping} -s"), host={"rdma": {}},
                          faults=fault(1, "crash", at="3ms", until="4ms")))
    assert output.text(0).count("ping data") == 3 and "DISCONNECT" not in output.text(0, "first")


def test_writes_to_a_host_that_has_restarted_exhaust_their_retries(lab):
    write = "ib_write_bw -u 10"
    output = lab.run(pair(shell(0, f"{write} h1", start="1ms", expect="any"), shell(1, write),
                          host={"rdma": {}}, faults=fault(1, "crash", at="1003ms", until="1004ms")))
    assert "status 12" in output.text(0, "stderr") and drops(output)["port_closed"] > 0


@pytest.mark.parametrize("player, stop", [("transport", "20ms"), ("sctp", "3s")])  # by when it has given up
def test_a_player_may_crash_only_for_good(lab, player, stop):
    settings = playing(lab, player, "0,1,9000,500000\n0,1,90000000,900000", stop=stop,
                       faults=fault(1, "crash", at="1ms"))
    output = lab.run(settings)
    assert [bool(row["fct_ns"]) for row in output.table("flows.csv")] == [True, False]
    assert set(drops(output)) == {"link_down"}
    assert "restarts h1" in lab.run(settings, "--set", "faults.until=2ms", status=2).process.stderr


@pytest.mark.parametrize("stack", STACKS)
def test_tcp_goes_on_after_its_connection_to_a_crashed_host_times_out(lab, stack):
    settings = playing(lab, "tcp", f"0,1,90000000,900000\n0,2,9000,{1_000_000 * MS}", stop="1001s",
                       host={"stack": stack}, faults=fault(1, "crash", at="1ms"))
    output = lab.run({**settings, "topology": fat_tree(1, 1, 3)})
    assert output.text(0, "stderr") == "tcp: flow 0 was broken off\n"
    assert [bool(row["fct_ns"]) for row in output.table("flows.csv")] == [False, True]


def test_all_of_it_gives_one_result_anywhere(lab):
    kinds = [{"hosts": [1, 4, 6], "stack": "linux"}, {"hosts": [0, 5], "cpu": "counted", "cores": 2}]
    host = {"rdma": {}, "clock_offset": "-1ms..1ms", "clock_drift": "-90ppm..90ppm", "overrides": kinds,
            "tx_delay": "0..2us",
            "rx_delay": {"min": "1us", "p99": "2us", "max": "30us"}}
    again = "while true; do {} || sleep 0.0005; done".format
    settings = experiment(
        program(0, GUEST, "source", 10**6, 20_000), program(1, GUEST, "sink"),
        program([4, 5], "socat", "-u", "TCP-LISTEN:9,fork", "/dev/null"),
        shell(2, again("socat -u /dev/zero TCP:h4:9")), shell(6, again("socat -u /dev/zero TCP:h5:9")),
        program(7, "rping", "-s", expect="any"), shell(3, again("timeout 0.004 rping -c -a h7")),
        host=host, stop="12ms", topology=fat_tree(rate="2Gbps", latency="10us"),
        faults=[fault("all", "pause", every="2ms", timing="random", **{"for": "300us"}),
                fault("all", "crash", at="2ms", every="4ms", timing="random", **{"for": "1ms"})])
    alone = lab.run(settings)
    causal = lab.run({**settings, "sync": "causal"}, "--local", 3,
                     env={**os.environ, "SLOWLIGHT_JITTER": "7"})
    for other in causal, run_with_killed_worker(lab, settings, 12 * MS, 6 * MS):
        assert other.host_files() == alone.host_files() and other.digest == alone.digest
    assert drops(alone)["link_down"] > 0
    assert all(int(row["delivered"]) for row in alone.table("hosts.csv")[1:])
    for host in 4, 5, 7:
        slowlight("replay", alone.path, "--host", host, "--threads", 2)
    slowlight("report", alone.path, "-o", lab.path / "report.html")
    assert "host all crash for 1ms" in (lab.path / "report.html").read_text()


def test_runs_that_differ_in_their_draws_are_pooled(lab):
    settings = pair(program("all", GUESTS / "transport", "{index}", "{flows}"),
                    stop="9ms",
                    traffic={"sizes": "9kB", "load": 0.1, "duration": "1ms"},
                    faults=fault("all", "pause", every="200us", timing="random", **{"for": "9us"}))
    runs = [lab.run({**settings, "seed": seed}) for seed in (1, 2)]
    assert runs[0].digest != runs[1].digest
    assert groups(runs[0].path, runs[1].path) == {"all runs": 2}


@pytest.mark.parametrize("cpu, threads", [({}, []), ({"cpu": "counted", "cores": 2}, ["two"])])
def test_skipped_loops_stay_exact(lab, cpu, threads):
    settings = experiment(program("all", GUEST, "spin", *threads), host=cpu, stop="20ms",
                          faults=fault("all", "pause", every="2ms", timing="random", **{"for": "100001ns"}))
    skipped, made = lab.run(settings), lab.run(settings, env=NO_SHORTCUTS)
    assert skipped.host_files() == made.host_files() and skipped.digest == made.digest


@pytest.mark.parametrize("player, host", [("transport", {}), ("rdma", {"rdma": {}})])
def test_a_paused_rank_holds_up_its_ring(lab, player, host):
    settings = experiment(program("all", GUESTS / player, "{index}", "{flows}"), host=host,
                          traffic={"ring_all_reduce": {"size": "8MB", "start": "1ms"}})
    plain = lab.run(settings)
    paused = lab.run({**settings, "faults": fault(3, "pause", at="1200us", until="4200us")})
    ends = [max(int(row["start_ns"]) + int(row["fct_ns"]) for row in run.table("flows.csv"))
            for run in (plain, paused)]
    assert ends[1] - ends[0] == pytest.approx(3 * MS, abs=0.3 * MS) and not drops(paused)


@pytest.mark.parametrize("seed", range(6))
def test_a_load_beside_drawn_outages_gives_one_result(lab, seed):
    draw = random.Random(seed)
    player, host = [("transport", {}), ("tcp", {}), ("rdma", {"rdma": {}})][seed % 3]
    host = {**host, **draw.choice(CPUS), "stack": STACKS[seed % 2], "rx_delay": draw.choice([0, "0..3us"])}
    crashed = draw.randrange(8)
    settings = experiment(
        program("all", GUESTS / player, "{index}", "{flows}"), host=host, seed=seed, stop="12ms",
        traffic={"sizes": "40kB", "load": 0.1, "duration": "1500us"}, measure={"goodput": "all"},
        faults=[fault("all", "pause", every="500us", timing="random", until="2ms", **{"for": "90us"}),
                fault(crashed, "crash", at=f"{draw.randrange(300, 1500)}us")])
    alone = lab.run(settings)
    spread = lab.run({**settings, "sync": draw.choice(["strict", "causal"])}, "--local", 3, env=NO_SHORTCUTS)
    assert spread.digest == alone.digest and spread.table("goodput.csv") == alone.table("goodput.csv")
    assert drops(alone)["link_down"] > 0
    unfinished = [row for row in alone.table("flows.csv") if not row["fct_ns"]]
    assert unfinished and all(str(crashed) in (row["src"], row["dst"]) for row in unfinished)


@pytest.mark.parametrize("entry, words", [
    ({"host": 0}, "needs one effect"),
    ({"host": 0, "pause": True}, "without an end"),
    ({"host": 0, "down": True}, "is for links and switches"),
    ({"host": 2, "crash": True}, "faults.host"),
    ({"switch": "tor0", "crash": True}, "host"),
    ({"host": 0, "crash": True, "at": "1ms", "until": "1001us"}, "round trip"),
])
def test_faults_that_cannot_work_are_refused(lab, entry, words):
    assert words in lab.run(pair(program(0, "true"), faults=entry), status=2).process.stderr
