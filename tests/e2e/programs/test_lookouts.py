"""Programs that watch themselves or others: by /proc, CPU-time clocks and their timers."""
import pytest

from harness import TEST_GUESTS, experiment, program

GUEST = TEST_GUESTS / "lookouts"
COUNTED = {"cpu": "counted"}
CPUS = [COUNTED, {**COUNTED, "cores": 4, "instruction_cost": "10ns"}, {"call_cost": "5us"}]


@pytest.mark.parametrize("host", CPUS)
def test_a_profilers_signals_spare_the_idle_thread_while_the_others_rest(lab, host):
    assert lab.run(experiment(program(0, GUEST, "profile_bursts"), host=host)).text(0).split()[0] == "0"


@pytest.mark.parametrize("host", CPUS)
def test_a_profilers_signals_go_to_the_threads_that_work(lab, host):
    sleeper, *workers = map(int, lab.run(experiment(program(0, GUEST, "profile"), host=host)).text(0).split())
    assert sleeper == 0 and min(workers) >= 15, workers


@pytest.mark.parametrize("host", CPUS)
def test_they_do_so_too_if_those_work_in_short_bursts(lab, host):
    samples = lab.run(experiment(program(0, GUEST, "profile_sleeps"), host=host)).text(0).split()
    assert samples[0] == "40" and int(samples[1]) <= 4


def test_the_cpu_time_of_many_cores_does_not_overflow(lab):
    output = lab.run(experiment(program(0, GUEST, "cpu_hours"), stop="50h", host={**COUNTED, "cores": 64}))
    assert output.text(0).split() == ["3072", "927", "3072", "3072"]


def test_any_look_at_the_time_ends_a_free_start_up(lab):
    clocks = ["none", "/proc/uptime", "/proc/stat", "/proc/self/stat", "sysinfo", "wait4", "touch"]
    programs = [program(host, GUEST, "first_clock", env={"CLOCK": name}) for host, name in enumerate(clocks)]
    output = lab.run(experiment(*programs, host=COUNTED | {"free_until": "clock"}))
    assert [name for host, name in enumerate(clocks) if int(output.text(host)) < 1_000_000] == ["none"]


def test_an_open_file_of_proc_stays_with_its_process(lab):
    lines = lab.run(experiment(program(0, GUEST, "inherited_files"))).text(0).splitlines()
    assert len(lines) == 7 and all(line.endswith(" = 1") for line in lines), lines
