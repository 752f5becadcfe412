"""Hosts with several NICs: wirings, flows that name their NICs, sockets, and the tools that read a run."""
import json
from collections import Counter

import pytest

from harness import GUESTS, experiment, program, slowlight
from linux_hosts import python, shell
from stock import run_everywhere

HEADER = "src,dst,bytes,start_ns,src_nic,dst_nic"
WIRINGS = ["rack", "rails", "planes"]


def servers(wiring, *programs, nics=3, host=None, **settings):
    """h0 and h1 share a rack, h0 and h2 a pod, and h0 and h4 only the core."""
    tree = {"pods": 2, "racks_per_pod": 2, "hosts_per_rack": 2, "wiring": wiring}
    return experiment(*programs, topology={"fat_tree": tree}, host={"nics": nics, **(host or {})}, **settings)


def player(name="transport"):
    return program("all", GUESTS / name, "{index}", "{flows}")


def listed(lab, *rows, header=HEADER):
    (lab.inputs / "flows.csv").write_text("\n".join([header, *rows]) + "\n")
    return {"file": "flows.csv"}


def verified(lab, settings):
    output = lab.run(settings)
    slowlight("verify", output.path)
    return output


@pytest.mark.parametrize("wiring, rows, links", [
    ("rack", ["0,1,0,2", "0,2,1,2", "0,7,2,0"], [2, 4, 6]),
    ("rails", ["0,1,2,2", "0,1,1,2", "3,0,1,0", "0,7,2,1"], [2, 4, 4, 6]),
    ("planes", ["0,1,2,2", "3,0,1,1", "0,7,2,2"], [2, 4, 6])])
@pytest.mark.parametrize("switch", [{}, {"shared_buffer": {"size": "10MB"}}])
def test_a_flow_takes_its_nics_and_the_links_between_them(lab, wiring, rows, links, switch):
    ends = [row.split(",") for row in rows]
    traffic = listed(lab, *(f"{a},{b},1000,{100_000 * (n + 1)},{i},{j}"
                            for n, (a, b, i, j) in enumerate(ends)))
    output = verified(lab, servers(wiring, player(), traffic=traffic, switch=switch,
                                   trace={"packets": "all"}))
    sends = [row for row in output.table("trace.csv.zst") if row["done_ps"] and int(row["bytes"]) > 1000]
    for flow, (src, dst, src_nic, dst_nic), count in zip(output.table("flows.csv"), ends, links, strict=True):
        assert [flow[key] for key in ("src", "dst", "src_nic", "dst_nic")] == [src, dst, src_nic, dst_nic]
        assert int(flow["ideal_ns"]) == int(count * (2000 + 1066 * 0.08))
        assert 1 <= float(flow["slowdown"]) < 1.05
        own = [row for row in sends if 0 <= int(row["time_ps"]) / 1000 - int(flow["start_ns"]) < 100_000]
        assert (len(own), int(own[0]["link"])) == (count, 3 * int(src) + int(src_nic))


@pytest.mark.parametrize("name, settings", [
    ("transport", {}), ("tcp", {}), ("tcp", {"host": {"stack": "linux"}}), ("sctp", {}),
    ("rdma", {"host": {"rdma": {}}}),
    ("ndp", {"switch": {"trim": {}, "routing": "spray"}}), ("hpcc", {"switch": {"telemetry": True}})])
def test_three_nics_carry_three_flows_in_the_time_of_one(lab, name, settings):
    rows = [f"0,1,4000000,100000,{nic}," for nic in range(3)] + ["2,3,4000000,100000,,"]
    output = verified(lab, servers("rails", player(name), traffic=listed(lab, *rows), **settings))
    *together, alone = [int(flow["fct_ns"]) for flow in output.table("flows.csv")]
    assert together == pytest.approx([alone] * 3, rel=0.05)


@pytest.mark.parametrize("name", ["transport", "tcp", "rdma"])
def test_flows_inside_a_host_share_their_senders_internal_rate(lab, name):
    traffic = listed(lab, *(f"0,0,20000000,100000,{pair}" for pair in ("0,1", "0,2", "1,2")))
    host = {"internal_rate": "800Gbps", **({"rdma": {}} if name == "rdma" else {})}
    output = verified(lab, servers("planes", player(name), traffic=traffic, host=host))
    flows = output.table("flows.csv")
    assert [int(flow["ideal_ns"]) for flow in flows] == [200_000] * 3
    slow_start_ns = 14_000 if name == "tcp" else 0
    times = [int(flow["fct_ns"]) - slow_start_ns for flow in flows]
    assert times == pytest.approx([400_000, 400_000, 200_000], rel=0.03)
    assert output.summary["packets"]["sent"] == 0


@pytest.mark.parametrize("wiring", WIRINGS)
def test_a_load_is_spread_over_all_nics_and_can_be_played_again(lab, wiring):
    traffic = {"sizes": "20kB", "load": 0.3, "duration": "300us"}
    output = verified(lab, servers(wiring, player(), traffic=traffic))
    assert output.summary["flows"]["offered_load"] == pytest.approx(0.3, rel=0.1)
    counts = Counter((flow["src_nic"], flow["dst_nic"]) for flow in output.table("flows.csv"))
    assert counts == pytest.approx({(nic, nic): 450 for nic in "012"}, rel=0.2)
    again = lab.run(servers(wiring, player(), traffic={"file": str(output.path / "flows.csv")}))
    assert again.table("flows.csv") == output.table("flows.csv")


def test_a_rank_on_each_nic_gives_one_result_under_pfc_on_any_workers_and_in_a_replay(lab):
    traffic = {"all_to_all": {"size": "200kB", "nics": "all"},
               "ring_all_reduce": {"size": "1MB", "nics": [2, 0]}, "payload": "fresh"}
    switch = {"shared_buffer": {"size": "1MB", "alpha": 0.02}, "pfc": {"priorities": [0]}}
    output = run_everywhere(lab, servers("rails", player("tcp"), traffic=traffic, switch=switch,
                                         trace={"arrivals": 1}))
    slowlight("verify", output.path)
    slowlight("replay", output.path, "--host", 1)
    slowlight("report", output.path, "-o", lab.path / "report.html")
    assert [(job["flows"], job["finished"]) for job in output.summary["jobs"]] == [(552, 552), (480, 480)]
    assert output.summary["counters"]["pauses"] > 0 and output.summary["packets"]["dropped"] == 0


def test_a_fault_and_a_capture_belong_to_one_nic(lab):
    traffic = listed(lab, "0,1,50000,100000,1,", "0,1,50000,100000,2,")
    output = verified(lab, servers("rack", player(), traffic=traffic, stop="1ms",
                                   measure={"pcap": {"hosts": 1}},
                                   faults=[{"link": "tor0>h1#3", "loss": 1}]))
    assert [bool(flow["fct_ns"]) for flow in output.table("flows.csv")] == [True, False]
    assert {(row["dst"], row["dst_nic"]) for row in output.table("drops.csv.zst")} == {("1", "2")}
    sizes = [(output.path / f"pcap/h1.eth{nic}.pcap").stat().st_size for nic in range(3)]
    assert sizes[0] == sizes[2] < sizes[1]


@pytest.mark.parametrize("traffic, host, words", [
    ("0,1,1,0,0,1", {}, "no route from h0.eth0 to h1.eth1"),
    ("0,1,1,0,3,0", {}, "numbered from 0 to 2"),
    ("0,0,1,0,1,1", {}, "from h0.eth1 to itself"),
    ("0,0,1,0,0,1", {"stack": "linux"}, "would carry in no time"),
    ("0,0,1,0,0,1", {"stack": "linux", "rdma": {}}, "would carry in no time"),
    ({"ring_all_reduce": {"size": "1MB", "nics": "all"}}, {}, "no route joins their planes")])
def test_impossible_flows_are_refused(lab, traffic, host, words):
    traffic = listed(lab, traffic) if isinstance(traffic, str) else traffic
    bundled = program("all", "transport", "{index}", "{flows}")
    assert words in lab.run(servers("planes", bundled, traffic=traffic, host=host), status=2).process.stderr


def test_a_tiny_flow_inside_a_linux_host_is_refused_unless_rdma_carries_it(lab):
    settings = {"traffic": listed(lab, "0,0,1,100000,0,1"), "host": {"stack": "linux", "rdma": {}}}
    own = shell(0, "sleep 0.001; echo 0,1000000900000 >> completions.csv # {flows}")
    assert "play it over RDMA" in lab.run(servers("rack", own, **settings), status=1).summary["reason"]
    bundled = program("all", "rdma", "{index}", "{flows}")
    assert lab.run(servers("rack", bundled, **settings)).summary["flows"]["finished"] == 1


def test_simais_hosts_use_their_nvswitch_within_a_server_and_the_network_beyond(lab):
    links = [f"{gpu} {4 + gpu // 2} 1600Gbps 0.00005ms 0\n{gpu} 6 200Gbps 0.001ms 0\n" for gpu in range(4)]
    (lab.inputs / "topology.txt").write_text("7 2 2 1 8 H100\n4 5 6\n" + "".join(links))
    traffic = listed(lab, "0,3,1000,100000,,", "0,1,1000,200000,,", "2,3,8000000,300000,,")
    output = verified(lab, experiment(player(), topology={"file": "topology.txt"}, traffic=traffic))
    flows = output.table("flows.csv")
    assert [(flow["src_nic"], flow["ideal_ns"]) for flow in flows[:2]] == [("0", "2085"), ("1", "110")]
    assert int(flows[2]["fct_ns"]) < 100_000  # the network would take 320 µs


def test_the_ideal_of_a_sprayed_flow_follows_a_fast_second_nic(lab):
    links = [{"between": ["all", "slow"], "rate": "10Gbps"}, [0, "a"], ["1-2", "b"],
             {"between": ["a", "b"], "rate": "100Gbps", "count": 4}]
    topology = {"graph": {"hosts": 3, "switches": ["slow", "a", "b"], "links": links}, "rate": "400Gbps"}
    output = verified(lab, experiment(player(), topology=topology, switch={"routing": "spray"},
                                      traffic=listed(lab, "0,1,10000000,100000,1,1")))
    assert int(output.table("flows.csv")[0]["ideal_ns"]) == pytest.approx(210_000, rel=0.01)


SENDS = """
    import errno, socket, time
    time.sleep(1)
    for word, address, device, to in [("subnet", "", b"", "240.16.0.2"),
                                      ("bound", "240.8.0.1", b"", "198.18.0.2"),
                                      ("device", "", b"eth2", "240.8.0.2")]:
        udp = socket.socket(type=socket.SOCK_DGRAM)
        udp.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, device)
        udp.bind((address, 0))
        try:
            udp.sendto(word.encode(), (to, 7))
        except OSError as error:
            print(word, errno.errorcode[error.errno])
    time.sleep(0.1)
    print([int(open(f"/sys/class/net/eth{nic}/statistics/tx_packets").read()) for nic in range(3)])"""

RECEIVES = """
    import select, socket
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("", 7))
    while select.select([udp], [], [], 2)[0]:
        word, sender = udp.recvfrom(99)
        print(word.decode(), sender[0])
    print([int(line.split()[2]) for line in sorted(open("/proc/net/dev")) if "eth" in line])"""


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_a_socket_sends_by_its_device_its_address_or_the_destinations_subnet(lab, stack):
    output = verified(lab, servers("rails", python(0, SENDS), python(1, RECEIVES), host={"stack": stack}))
    assert output.text(0) == "[0, 1, 2]\n"
    assert sorted(output.text(1).splitlines()) == [
        "[1, 1, 1]", "bound 240.8.0.1", "device 240.16.0.1", "subnet 240.16.0.1"]

    output = verified(lab, servers("planes", python(0, SENDS), python(1, RECEIVES), host={"stack": stack},
                                   trace={"packets": "all"}))
    assert output.text(0).startswith("bound ENETUNREACH\n")
    assert output.text(1) == "subnet 240.16.0.1\n[0, 0, 1]\n"


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_each_nic_is_an_interface_with_an_address_and_a_route(lab, stack):
    script = "ip -j -4 address; ip -j route; ls /sys/class/net | xargs; cat /sys/class/net/eth1/speed"
    output = lab.run(servers("rails", shell(5, script), nics=2, host={"stack": stack}))
    links, routes, names, speed = output.text(5).splitlines()
    assert [(link["ifname"], link["addr_info"][0]["local"]) for link in json.loads(links)] == [
        ("lo", "127.0.0.1"), ("eth0", "198.18.0.6"), ("eth1", "240.8.0.6")]
    assert [(route["dst"], route["dev"]) for route in json.loads(routes)] == [
        ("198.18.0.0/15", "eth0"), ("240.8.0.0/13", "eth1")]
    assert (names, speed) == ("eth0 eth1 lo", "100000")


@pytest.mark.parametrize("name, host", [("tcp", {}), ("tcp", {"stack": "linux"}), ("rdma", {"rdma": {}})])
def test_goodput_goes_by_hosts(lab, name, host):
    traffic = listed(lab, *(f"2,1,50000,100000,{nic}," for nic in range(3)))
    output = verified(lab, servers("rails", player(name), traffic=traffic, host=host,
                                   measure={"goodput": "all", "goodput_by": "pair"}))
    rows = [row for row in output.table("goodput.csv") if (row["src"], row["dst"]) == ("2", "1")]
    assert len({row["start_ns"] for row in rows}) == len(rows)
    assert sum(int(row["bytes"]) for row in rows) == pytest.approx(150_000, rel=0.01)


@pytest.mark.parametrize("workers", [1, 2])
def test_drops_of_one_instant_are_listed_by_host_whatever_their_nics(lab, workers):
    traffic = listed(lab, "0,1,1000,100000,2,", "4,5,1000,100000,1,")
    faults = [{"link": "tor0.2>h1", "loss": 1}, {"link": "tor2.1>h5", "loss": 1}]
    output = lab.run(servers("rails", player(), traffic=traffic, faults=faults, stop="200us"),
                     "--local", workers)
    first, second, *_ = output.table("drops.csv.zst")
    assert (first["src"], second["src"], first["time_ps"]) == ("0", "4", second["time_ps"])
    slowlight("verify", output.path)
