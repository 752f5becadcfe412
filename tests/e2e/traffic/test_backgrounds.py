"""Several backgrounds, and programs that share a host's flows by class."""
import csv

import pytest

from harness import experiment, fat_tree, program, slowlight

NEAR = {"name": "near", "hosts": "0-3", "sizes": "10kB", "load": 0.4}
FAR = {"name": "far", "hosts": "0-1", "to": "1-7", "sizes": "5kB", "load": 0.2}


def player(name, *options, **settings):
    return program("all", name, "{index}", "{flows}", *options, **settings)


def mixed(*programs, backgrounds=(NEAR, FAR), **traffic):
    return experiment(*programs, traffic={"backgrounds": list(backgrounds), "duration": "500us", **traffic})


def flows_of(run, kind):
    return [tuple(int(row[key]) for key in ("src", "dst", "bytes", "start_ns"))
            for row in run.table("flows.csv") if row["class"] == kind]


def test_three_transports_share_hosts_and_each_background_offers_its_load(lab):
    settings = mixed(player("transport"), player("tcp", classes="far"),
                     player("transport", "--port", 30000, classes=["all_reduce"]),
                     ring_all_reduce={"size": "80kB"})
    alone, apart = lab.run(settings), lab.run(settings, "--local", 3)
    assert alone.digest == apart.digest
    assert alone.summary["flows"]["finished"] == alone.summary["flows"]["total"]
    slowlight("verify", apart.path)
    # The count is senders x 100 Gb/s x load x 500 us / size.
    for kind, count, senders, receivers in [("near", 1000, range(4), range(4)),
                                            ("far", 500, [0, 1], range(1, 8))]:
        flows = flows_of(alone, kind)
        assert len(flows) == pytest.approx(count, abs=3 * count ** 0.5)
        assert {flow[:2] for flow in flows} == {(a, b) for a in senders for b in receivers if a != b}
    assert flows_of(lab.run(mixed(player("tcp"), backgrounds=[FAR])), "far") == flows_of(alone, "far")


def test_a_list_has_only_its_classes_in_a_replay_too(lab):
    settings = mixed(program("all", "cp", "{flows}", "rest"),
                     program(1, "cp", "{flows}", "own", classes="far"))
    run = lab.run({**settings, "trace": {"arrivals": 1}})
    classes = [{row["class"] for row in csv.DictReader(run.text(host, name).splitlines())}
               for host, name in [(0, "rest"), (1, "rest"), (1, "own")]]
    assert classes == [{"near", "far"}, {"near"}, {"far"}]
    slowlight("replay", run.path, "--host", 1)


@pytest.mark.parametrize("first, second", ["ab", "ba"])
def test_the_background_of_higher_priority_goes_first(lab, first, second):
    backgrounds = [{"name": name, "hosts": host, "to": 2, "sizes": "20kB", "load": 0.7,
                    "priority": 2 if name == first else 1} for host, name in enumerate("ab")]
    settings = mixed(player("tcp", classes="a"), player("tcp", "--port", 30000), backgrounds=backgrounds)
    run = lab.run({**settings, "topology": fat_tree(1, 1, 3), "switch": {"port_buffer": "20MB"}})
    rows = run.table("flows.csv")
    longest = {name: max(int(row["fct_ns"]) for row in rows if row["class"] == name) for name in "ab"}
    assert longest[second] > 4 * longest[first]


@pytest.mark.parametrize("settings, named", [
    (mixed(player("tcp", classes="far")), "flows of the class near"),
    (mixed(player("tcp", classes="far"), player("transport", classes=["near", "far"])), "plays too"),
    (mixed(player("tcp", classes="fat")), "Did you mean far?"),
    (mixed(program("all", "true", classes="far")), "not given {flows}"),
    (mixed(player("tcp"), backgrounds=[NEAR, NEAR]), "a name of its own"),
    (mixed(player("tcp"), backgrounds=[{**NEAR, "hosts": 3}]), "nobody to send to"),
    (mixed(player("tcp"), backgrounds=[NEAR, {**FAR, "priority": 1}]), "whose priorities differ"),
    (mixed(player("tcp", priority=2), backgrounds=[{**FAR, "priority": 1}]), "its class far has 1"),
    ({**mixed(player("rdma"), backgrounds=[{**FAR, "priority": 1}]), "host": {"rdma": {}}}, "--priority")])
def test_a_division_that_cannot_be_played_is_refused(lab, settings, named):
    assert named in lab.run(settings, status=2).process.stderr


def test_a_flow_may_wait_for_another_programs(lab):
    output = lab.run(mixed(player("tcp"), player("transport", classes="reply"),
                           request_reply={"request": "1kB", "reply": "1kB", "load": 0.001}))
    times = [int(row["fct_ns"]) for row in output.table("flows.csv") if row["class"] in ("request", "reply")]
    assert times and all(reply > request + 4000 for request, reply in zip(times[::2], times[1::2]))


@pytest.mark.parametrize("payload", ["reused", "fresh"])
def test_rdma_players_share_a_host_whatever_their_priorities(lab, payload):
    def beside(priority):
        second = player("rdma", "--priority", priority, classes=["far", "all_gather"])
        return {**mixed(player("rdma"), second, ring_all_reduce={"size": "80kB"}, all_gather={"size": "80kB"},
                        payload=payload), "host": {"rdma": {}}, "topology": fat_tree(1, 2, 4)}

    assert lab.run(beside(3)).summary["reason"] == "every flow finished"
    assert lab.run(beside(0)).summary["reason"] == "every flow finished"
