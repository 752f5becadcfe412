"""Debian's Open MPI, started by the bundled launcher."""
import subprocess
from pathlib import Path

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
    assert sum(int(row["bytes"]) for row in output.table("goodput.csv") if row["protocol"] == "6") < 100_000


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


@pytest.mark.parametrize("host", [{}, {"rdma": {}}], ids=["tcp", "rdma"])
def test_ranks_share_windows_and_reach_each_others(lab, host):
    subprocess.run(["mpicc.openmpi", "-O2", "-o", lab.inputs / "windows",
                    Path(__file__).with_name("mpi_windows.c")], check=True)
    hosts = "0-1" if host else "0"  # Debian's settings allow no window across TCP
    job = program(hosts, "mpi", hosts, "mpirun.openmpi", "./windows")
    output = lab.run(experiment(job, host={"cores": 2, "call_cost": "1us", **host}))
    expected = ["0 0 1", "1 0 2", "2 2 3", "3 2 0"] if host else ["0 0 1", "1 0 0"]
    assert sorted(output.text(0).splitlines()) == expected


def test_an_option_chooses_tcp_beside_rdma(lab, built):
    job = program("0-1", "mpi", "0-1", "mpirun.openmpi", "--mca", "pml", "ob1", "./all_reduce")
    output = lab.run(experiment(job, host={"rdma": {}}, measure={"goodput": 1}))
    check_times(output.text(0), 2)
    assert {row["protocol"] for row in output.table("goodput.csv") if int(row["bytes"])} == {"6"}


def test_a_host_file_may_have_addresses_and_users(lab):
    (lab.inputs / "machines").write_text("198.18.0.1\n198.18.0.2\nroot@h2\n")
    job = program("0-2", "mpi", "0-2", "mpirun.openmpi", "--hostfile", "machines", "hostname")
    assert sorted(lab.run(experiment(job)).text(0).split()) == ["h0", "h1", "h2"]


def test_a_child_that_it_did_not_start_may_end(lab):
    script = f"sleep 0.001 & exec {GUESTS / 'mpi'} 0 sh -c 'sleep 0.002; echo done'"
    assert lab.run(experiment(program(0, "sh", "-c", script), show=[str(GUESTS)])).text(0) == "done\n"


@pytest.mark.parametrize("crash", [{"at": "100ms"}, {"at": "100ms", "until": "200ms"},
                                   {"at": "100ms", "until": "2s"}, {"at": "2s", "until": "3s"}])
def test_a_job_ends_well_without_a_host_that_has_crashed(lab, crash):
    script = "sleep 1; mpirun.openmpi --host h0,h2 hostname | sort"
    output = lab.run(experiment(program("all", "mpi", "0-2", "sh", "-c", script), stop="1000s",
                                faults={"host": 1, "crash": True, **crash}))
    assert output.text(0).split() == ["h0", "h2"] and output.summary["reason"] == "every program exited"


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
