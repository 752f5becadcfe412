"""A long list of flows is made as it is read, and no program can tell it from a file."""
import pytest

from harness import GUESTS, TEST_GUESTS, experiment, fat_tree, program, slowlight
from machines import WITH_TOKEN, assert_outlives_a_kill_and_a_move, results, while_alive

WAYS = ["mapped", "shared", "read", "scattered", "call", "changed", "moved", "forked"]


def players(player="transport", duration="5ms", **settings):
    """Each of the eight hosts has a list of 300 kB."""
    return experiment(program("all", GUESTS / player, "{index}", "{flows}"),
                      traffic={"sizes": "100B", "load": 0.005, "duration": duration}, **settings)


def readers(**settings):
    return players(stop="6ms", **settings) | {
        "programs": [program(host, TEST_GUESTS / "list_reader", "{flows}", way)
                     for host, way in enumerate(WAYS)]}


def make_all_lists(monkeypatch):
    monkeypatch.setenv("SLOWLIGHT_TEST_WITHOUT", "list_files")
    monkeypatch.setitem(WITH_TOKEN, "SLOWLIGHT_TEST_WITHOUT", "list_files")


@pytest.mark.parametrize("settings", [
    readers(), readers(host={"cpu": "counted", "cores": 2}), readers(host={"nics": 2}),
    players(), players("tcp"), players(duration="300us", host={"cpu": "counted"}),
    players("rdma", "300us", host={"rdma": {}})])
def test_results_are_those_with_files(lab, monkeypatch, settings):
    expected = results(lab.run(settings))
    make_all_lists(monkeypatch)
    output = lab.run(settings)
    assert results(output) == expected and len(expected[2]) >= 8
    slowlight("replay", output.path, "--host", 0)


def test_a_part_that_is_mapped_again_joins_the_rest(lab, monkeypatch):
    make_all_lists(monkeypatch)
    reader = program(0, TEST_GUESTS / "list_reader", "{flows}", "patched")
    assert lab.run(readers() | {"programs": [*readers()["programs"][1:], reader]}).text(0)


def test_only_programs_that_need_a_file_get_one(lab, monkeypatch):
    make_all_lists(monkeypatch)
    settings = readers()
    settings["programs"].append(program(0, "sleep", "1000"))
    output = lab.start(settings | {"stop": "1000s", "dilation": 100}, "--local", 1, "--epoch", "100ms")
    while_alive(output, lambda: all(output.text(host) for host in range(len(WAYS))))
    blobs = [path.read_bytes() for path in (output.path / ".state").rglob("?" * 32)]
    stored = {len(blob) for blob in blobs if blob.startswith(b"flow,src")}
    assert [way for host, way in enumerate(WAYS) if int(output.text(host).split()[0]) in stored] == [
        "scattered", "call", "changed"]


def test_a_list_follows_its_host_through_a_kill_a_move_and_shifts(lab, monkeypatch):
    make_all_lists(monkeypatch)
    settings = players(topology=fat_tree(4, 1, 2), stop="6ms")
    settings["programs"] += readers()["programs"]
    assert_outlives_a_kill_and_a_move(lab, settings)
