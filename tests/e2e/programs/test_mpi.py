"""Debian's Open MPI, started by the bundled launcher."""
import subprocess

import pytest

from harness import GUESTS, ROOT, experiment, fat_tree, program
from stock import example, run_everywhere

LARGEST_BYTES = 4 << 20


@pytest.fixture
def built(lab):
    subprocess.run(["mpicc.openmpi", "-O2", "-o", lab.inputs / "all_reduce",
                    ROOT / "examples/programs/all_reduce.c"], check=True)


def check_times(text, ranks):
    """No all-reduce sends less than a ring does."""
    header, *rows = (line.split(",") for line in text.splitlines())
    assert [int(row[0]) for row in rows] == [ranks] * 5
    least_us = 2 * (ranks - 1) / ranks * LARGEST_BYTES * 8 / 100e3
    assert least_us < float(rows[-1][2]) < 3 * least_us


def test_the_example_goes_over_rdma(lab, built):
    settings = {**example("mpi"), "topology": fat_tree(2, 1, 2), "measure": {"goodput": 1}}
    settings["programs"][0]["run"][1] = "0-3"
    output = run_everywhere(lab, settings)
    check_times(output.text(0), 4)
    assert output.summary["warnings"] == []
    assert sum(int(row["bytes"]) for row in output.table("goodput.csv") if row["protocol"] == "tcp") < 100_000


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_without_rdma_it_uses_tcp_among_the_listed_hosts(lab, built, stack):
    job = program("all", "mpi", "5,2", "mpirun.openmpi", "./all_reduce", start="0s..3ms")
    output = lab.run(experiment(job, host={"stack": stack}))
    check_times(output.text(5), 2)


def test_two_jobs_share_hosts_and_a_script_launches_twice(lab):
    twice = "mpirun.openmpi hostname | sort; mpirun.openmpi -np 2 hostname | sort"
    output = lab.run(experiment(program("all", "mpi", "0-2", "sh", "-c", twice),
                                program("all", "mpi", "2,1", "mpirun.openmpi", "-np", 1, "hostname",
                                        env={"SLOWLIGHT_MPI_PORT": 2223})))
    assert output.text(0).split() == ["h0", "h1", "h2", "h0", "h1"]
    assert output.text(2, "stdout.2") == "h2\n"
    assert output.summary["reason"] == "every program exited"


@pytest.mark.parametrize("entries, message", [
    ([program("all", "mpi", "0-3", "mpirun.openmpi", "false")], "exited with status 1"),
    ([program("0-2", "mpi", "0-3", "true")], "cannot reach mpi on h3"),
    ([program("1-3", "mpi", "0-3", "true")], "cannot reach mpi on h0"),
    ([program("all", "mpi", "0-8", "true")], "there is no host h8"),
    ([program("all", "mpi", "mpirun", "true")], "is no list of hosts"),
    ([program("all", "mpi", "0-3,", "true")], "is no list of hosts"),
    ([program("all", "mpi", "3-0", "true")], "end before they begin"),
    ([program("all", "mpi", "0-3,2", "true")], "listed twice"),
    ([program("all", "mpi", "0-3", "absent")], "cannot start absent"),
    ([program("all", "mpi", "0-3", "sleep", 1)] * 2, "SLOWLIGHT_MPI_PORT"),
])
def test_a_mistake_fails_the_run_by_name(lab, entries, message):
    assert message in lab.run(experiment(*entries, stop="60s"), status=1).process.stderr


def test_a_short_run_names_a_first_host_that_does_not_launch(lab):
    output = lab.run(experiment(program("1-3", "mpi", "0-3", "true"), stop="1s"))
    assert "cannot reach mpi on h0" in output.text(1, "stderr")


def test_it_serves_nobody_outside_the_emulator():
    native = subprocess.run([GUESTS / "mpi", "0", "true"], capture_output=True, text=True)
    assert native.returncode == 1 and "only in Slowlight" in native.stderr
