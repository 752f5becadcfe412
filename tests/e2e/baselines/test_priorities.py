"""Every bundled player sends at the priority that the experiment gives it, or refuses it by name."""
import pytest

from baselines.test_fair_baselines import player, write_flows
from harness import ROOT, experiment, fat_tree

OBEYING = {"tcp": {}, "sctp": {}, "minimal": {}, "ndp": {"switch": {"trim": {}}},
           "hpcc": {"switch": {"telemetry": True}}, "rdma": {"host": {"rdma": {}}}}
REFUSING = ["transport", "homa"]
BACKGROUND = {"name": "urgent", "hosts": "0-3", "to": 4, "sizes": "100kB", "load": 0.3}
KINDS = {"list": {"file": "flows.csv"}, "load": {"sizes": "100kB", "load": 0.5, "duration": "100us"},
         "background": {"duration": "100us", "backgrounds": [BACKGROUND]},
         "incast": {"incast": {"senders": 3, "size": "100kB"}},
         "permutation": {"permutation": {"size": "100kB"}},
         "collective": {"ring_all_reduce": {"size": "200kB"}},
         "replies": {"request_reply": {"request": "10kB", "reply": "20kB", "load": 0.3}, "duration": "100us"}}


def with_priority(lab, guest, kind, priority, *options, **settings):
    """It is the background's, or else the program's. RDMA takes none from a background."""
    write_flows(lab, [f"{host},0,100000,100000" for host in (1, 2, 3)])
    program, traffic = player(guest, *options), KINDS[kind]
    if kind == "background" and guest != "rdma":
        traffic = {**traffic, "backgrounds": [{**BACKGROUND, "priority": priority}]}
    else:
        program["priority"] = priority
    return experiment(program, topology=fat_tree(1, 1, 5), traffic=traffic,
                      **OBEYING.get(guest, {}) | settings)


def priorities_of_data(lab, settings):
    counters = lab.run(settings).summary["counters"]
    return [priority for priority in range(8) if counters[f"peak_queue_bytes_{priority}"] > 1000]


def test_every_bundled_player_is_among_these():
    sources = [*(path.parent for path in ROOT.glob("guests/*/main.cpp")), *ROOT.glob("guests/*.c")]
    assert {path.stem for path in sources} == {*OBEYING, *REFUSING, "mpi"}  # which plays no flows


@pytest.mark.parametrize("guest", OBEYING)
@pytest.mark.parametrize("priority, kind", enumerate(KINDS))
def test_a_player_sends_at_its_priority(lab, guest, kind, priority):
    assert priorities_of_data(lab, with_priority(lab, guest, kind, priority)) == [priority]


@pytest.mark.parametrize("guest", ["tcp", "sctp", "minimal", "ndp", "hpcc"])
def test_on_linuxs_stack_too(lab, guest):
    assert priorities_of_data(lab, with_priority(lab, guest, "background", 5, host={"stack": "linux"})) == [5]


@pytest.mark.parametrize("guest", REFUSING)
@pytest.mark.parametrize("priority, kind", enumerate(KINDS))
def test_a_player_that_chooses_its_priorities_refuses_one(lab, guest, kind, priority):
    output = lab.run(with_priority(lab, guest, kind, priority), status=1)
    assert f"cannot send at priority {priority}" in output.process.stderr


def test_rdma_refuses_two_priorities(lab):
    output = lab.run(with_priority(lab, "rdma", "list", 2, "--priority", 3), status=1)
    assert "--priority is 3, but the program's priority is 2" in output.process.stderr
