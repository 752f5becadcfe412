"""Recorded programs as `traffic.file`, played by the bundled transports."""
import shutil

import pytest

from harness import Output, experiment, fat_tree, program, slowlight

BYTE_NS = (4200 + 38) / (4200 - 60) * 8 / 100  # with the player's headers
BROADCAST, ALL_TO_ALL = 5, 6  # in Chakra's schema

# Rank 1 computes for 900 us on what comes first, and for 100 us on what comes later.
JOIN = """num_ranks 3
rank 0 {{
a: send 100b to 1
b: recv 100b from 1
c: calc 300000
c requires b
}}
rank 1 {{
a: recv 100b from 0
b: recv 100b from 2
c: calc 900000 cpu 1
d: calc 100000 cpu 2
e: send 100b to 0
c requires a
d requires b
e requires c
e requires d
}}
rank 2 {{
a: calc {}
b: send 100b to 1
b requires a
}}
"""


def play(lab, file, player="transport", traffic=None, **settings):
    output = lab.run(experiment(program("all", player, "{index}", "{flows}"), topology=fat_tree(1, 1, 4),
                                traffic={"file": str(file), **(traffic or {})}, **settings))
    slowlight("verify", output.path)
    return output


@pytest.mark.parametrize("player", ["transport", "tcp", "minimal"])
@pytest.mark.parametrize("later_ns", [500_000, 2_000_000])
def test_each_computation_follows_its_own_message(lab, player, later_ns):
    file = lab.path / "join.goal"
    file.write_text(JOIN.format(later_ns))
    job, = play(lab, file, player).summary["jobs"]
    least_ns = max(900_000, later_ns + 100_000) + 300_000 + 2 * 4000
    assert least_ns <= job["completion_ns"] < least_ns + (40_000 if player == "tcp" else 4000)


# Rank 0 computes for 1 ms after each of two messages, of which rank 1's is sent first.
RIVALS = """num_ranks 3
rank 0 {
a: recv 8b from 1
b: recv 8b from 2
x: calc 1000000
y: calc 1000000
x requires a
y requires b
s: send 8b to 1 cpu 1
s requires x
}
rank 1 {
send 8b to 0
r: recv 8b from 0
c: calc 5000
c requires r
}
rank 2 {
c: calc 20000
s: send 8b to 0
s requires c
}
"""


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_processor_takes_whichever_computation_is_ready_first(lab, is_lost):
    (lab.path / "t.goal").write_text(RIVALS)
    faults = [{"link": "h1>tor0", "loss": 1, "at": "2ms", "until": "2010us"}] * is_lost
    output = play(lab, lab.path / "t.goal", "tcp", {"start": "2ms"}, faults=faults)
    job, = output.summary["jobs"]
    assert job["ideal_ns"] == pytest.approx(2_004_000, abs=200)
    assert job["compute_ns"] == (2_025_000 if is_lost else 2_000_000)
    assert 0 < job["queueing_ns"] < 30_000 and job["waiting_ns"] == 0
    assert job["flows"] == 3 and len(output.table("trace_ends.csv")) == 2


def test_verify_holds_each_start_and_end_to_the_report_that_caused_it(lab):
    (lab.path / "t.goal").write_text(RIVALS)
    output = play(lab, lab.path / "t.goal")
    for name, column in ("job_flows.csv", 3), ("trace_ends.csv", 4):
        sound = (output.path / name).read_text()
        header, *rows = (line.split(",") for line in sound.splitlines())
        for row in rows:
            late = [*row[:column], str(int(row[column]) + 1), *row[column + 1:]]
            forged = [late if own is row else own for own in rows]
            (output.path / name).write_text("".join(",".join(line) + "\n" for line in [header, *forged]))
            assert "is not when its" in slowlight("verify", output.path, status=1).stdout
        (output.path / name).write_text(sound)


LAST_COMPUTATION = """num_ranks 2
rank 0 {
send 8b to 1
}
rank 1 {
r: recv 8b from 0
c: calc 9000000
c requires r
}
"""
LAST_COMPUTATIONS = LAST_COMPUTATION.replace("c: calc", "d: calc 5\nd requires c\nc: calc")


def test_a_trace_lasts_until_its_last_computation_is_over(lab):
    (lab.path / "t.goal").write_text(LAST_COMPUTATION)
    output = play(lab, lab.path / "t.goal")
    flow, = output.table("flows.csv")
    assert output.summary["jobs"][0]["completion_ns"] == int(flow["fct_ns"]) + 9_000_000
    assert output.summary["virtual_ns"] > 9_000_000


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_a_rank_goes_on_computing_after_its_player_has_exited(lab, stack):
    (lab.path / "t.goal").write_text(LAST_COMPUTATIONS)
    output = play(lab, lab.path / "t.goal", "tcp", host={"stack": stack})
    flow, = output.table("flows.csv")
    assert output.summary["jobs"][0]["completion_ns"] == int(flow["fct_ns"]) + 9_000_005


@pytest.mark.parametrize("text", [LAST_COMPUTATION, LAST_COMPUTATIONS], ids=["one", "two"])
def test_a_trace_whose_computations_stop_cuts_off_is_unfinished_and_says_so(lab, text):
    (lab.path / "t.goal").write_text(text)
    summary = play(lab, lab.path / "t.goal", stop="1ms").summary
    assert summary["jobs"][0]["completion_ns"] is None and "last computations" in summary["warnings"][0]


def test_ranks_of_one_host_need_no_marker_for_a_long_send(lab):
    (lab.path / "t.goal").write_text(
        "num_ranks 2\nrank 0 {\ns: send 70000b to 1\nc: calc 1000\nc requires s\n}\n"
        "rank 1 {\nc: calc 500000\nr: recv 70000b from 0\nr requires c\n}\n")
    output = play(lab, lab.path / "t.goal", traffic={"ranks": {"nics": "all"}}, host={"nics": 2})
    job, = output.summary["jobs"]
    assert (job["flows"], job["completion_ns"], job["compute_ns"]) == (1, 501_000, 501_000)


@pytest.mark.parametrize("source", ["workload", "ring", "schedule", "list", "collective"])
def test_equally_good_links_share_the_flows(lab, source):
    pairs = [(a, b) for a in range(8) for b in range(8) if a != b]
    texts = {"workload": "HYBRID_TRANSFORMER all_gpus: 8\n1\nx -1 0 ALLTOALL 1600000 0 NONE 0 0 NONE 0 0\n",
             "ring": "HYBRID_TRANSFORMER all_gpus: 8\n1\nx -1 0 ALLGATHER 1600000 0 NONE 0 0 NONE 0 0\n",
             "schedule": "num_ranks 2\nrank 0 {\n" + "send 60000b to 1\n" * 24
                         + "}\nrank 1 {\n" + "recv 60000b from 0\n" * 24 + "}\n",
             "list": "src,dst,bytes,start_ns\n" + "".join(f"{a},{b},200000,100000\n" for a, b in pairs)}
    traffic = {"all_to_all": {"size": "200kB"}}
    if source in texts:
        (lab.inputs / "flows.txt").write_text(texts[source])
        traffic = {"file": "flows.txt"}
    switches = ["a", "b", "c", "d"]
    graph = {"hosts": 8, "switches": switches,
             "links": [{"between": ["0-7", switch], "latency": "100ns"} for switch in switches]}
    output = lab.run(experiment(program("all", "rdma", "{index}", "{flows}"), topology={"graph": graph},
                                host={"rdma": {}}, switch={"port_buffer": "4MB"}, traffic=traffic))
    slowlight("verify", output.path)
    one_link_ns = 1_400_000 * BYTE_NS
    assert output.summary["jobs"][0]["completion_ns"] < 0.4 * one_link_ns


@pytest.mark.parametrize("nics", [1, 2])
def test_a_workloads_gradients_overlap_its_computation_and_each_collective_has_a_row(lab, nics):
    file = lab.path / "workload.txt"
    file.write_text(f"HYBRID_TRANSFORMER model_parallel_NPU_group: {nics} pp: {nics} "
                    f"all_gpus: {4 * nics * nics}\n3\n"
                    + 3 * "layer -1 500000 ALLGATHER 8000 700000 NONE 0 300000 ALLREDUCE 4000000 0\n")
    output = play(lab, file, "rdma", {"ranks": {"nics": "all", "one_stage": nics > 1}},
                  host={"nics": nics, "rdma": {}})
    ring_ns = 6 * (4000 + 1e6 * BYTE_NS)
    job, = output.summary["jobs"]
    assert job["completion_ns"] == pytest.approx(4_500_000 + ring_ns, rel=0.01)
    assert job["class"] == ("trace" if nics == 1 else "stage")
    rows = output.table("collectives.csv")
    rings = [int(row["completion_ns"]) for row in rows if row["algorithm"] == "ring_all_reduce"]
    assert rings == pytest.approx([ring_ns] * 3 * nics, rel=0.02)
    assert len(rows) - len(rings) == 12 * (nics - 1)


def varint(number):
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number // 128)


def sized(content):
    return varint(len(content)) + content


def collective_trace(kind, size):
    """Empty metadata, and one COMM_COLL_NODE."""
    def attribute(name, number):
        return b"\x52" + sized(b"\x0a" + sized(name) + b"\x48" + varint(number))

    return sized(b"") + sized(b"\x18\x07" + attribute(b"comm_type", kind) + attribute(b"comm_size", size))


def test_a_broadcast_is_pipelined_and_its_root_goes_on_once_it_has_sent_all(lab):
    then_compute_2_ms = sized(b"\x08\x01\x18\x04\x28\x00\x38" + varint(2000))
    for rank in range(4):
        (lab.path / f"t.{rank}.et").write_bytes(
            collective_trace(BROADCAST, 20_000_000) + then_compute_2_ms * (rank == 0))
    output = play(lab, lab.path / "t.0.et", "rdma", host={"rdma": {}})
    row, = output.table("collectives.csv")
    assert (row["algorithm"], row["bytes"], row["flows"]) == ("broadcast", "20000000", "60")
    assert 22e6 * BYTE_NS < int(row["completion_ns"]) < 26e6 * BYTE_NS
    assert 20e6 * BYTE_NS < output.summary["jobs"][0]["completion_ns"] - 2e6 < 22e6 * BYTE_NS


def test_every_ranks_file_is_stored_and_is_part_of_the_identity(lab):
    folder = lab.path / "trace"
    folder.mkdir()
    for rank in range(3):
        (folder / f"t.{rank}.et").write_bytes(collective_trace(ALL_TO_ALL, 90))
    first = play(lab, folder / "t.0.et")
    (folder / "t.2.et").write_bytes(collective_trace(ALL_TO_ALL, 120))
    assert play(lab, folder / "t.0.et").summary["identity"] != first.summary["identity"]
    shutil.rmtree(folder)
    slowlight("run", first.path / "experiment.yaml", "-o", lab.path / "again", "--set", "seed=5")
    assert [row["bytes"] for row in Output(lab.path / "again").table("flows.csv")] == ["30"] * 6
