"""The bundled transport over DPDK."""
import pytest

from harness import GUESTS, experiment, fat_tree, program, slowlight

TRAFFIC = {"sizes": "hadoop", "load": 0.5, "start": "120ms", "duration": "300us", "payload": "fresh"}


def play(lab, guest, *options, cpu="free", **settings):
    host = {"cpu": cpu, "nic_owner": "stack" if guest == "transport" else "af_packet"}
    player = program("all", GUESTS / guest, "{index}", "{flows}")
    output = lab.run(experiment(player, traffic=TRAFFIC, host=host, **settings), *options)
    assert output.summary["reason"] == "every flow finished"
    slowlight("verify", output.path)
    return output


@pytest.mark.parametrize("routing", ["ecmp", "spray"])
def test_sends_what_its_socket_form_does(lab, routing):
    sockets, dpdk = (play(lab, guest, switch={"routing": routing}).summary["packets"]["sent"]
                     for guest in ("transport", "transport-dpdk"))
    assert 1000 < dpdk == pytest.approx(sockets, rel=0.02)


def test_has_one_digest_on_any_placement_with_a_counted_cpu(lab):
    alone, spread = (play(lab, "transport-dpdk", "--local", n, cpu="counted") for n in (1, 3))
    assert alone.digest == spread.digest


def test_its_goodput_is_its_flows_bytes(lab):
    output = play(lab, "transport-dpdk", measure={"goodput": "all"})
    goodput, flows = (sum(int(row["bytes"]) for row in output.table(name))
                      for name in ("goodput.csv", "flows.csv"))
    assert goodput == flows


@pytest.mark.parametrize("cpu", [{}, {"cpu": "counted", "instruction_cost": "2ns", "free_until": "network"}],
                         ids=["keeps up", "falls behind"])
def test_has_no_carried_load_if_it_reads_its_ring_late(lab, cpu):
    output = lab.run(experiment(
        program("all", GUESTS / "transport-dpdk", "{index}", "{flows}"), stop="121ms",
        topology=fat_tree(1, 1, 4, rate="40Gbps"), host={"nic_owner": "af_packet", **cpu},
        traffic={"sizes": "1MB", "load": 0.9, "start": "120ms", "duration": "500us"}))
    assert (output.summary["flows"]["carried_load"] is None) == bool(cpu)
    slowlight("verify", output.path)
