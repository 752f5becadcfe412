"""Polling takes the time that the settings say, and no thread that competes for something starves."""
import re

import pytest

from harness import GUESTS, TEST_GUESTS, experiment, fat_tree, flow_experiment, program, wait_until
from programs.test_guest_time import HOUR_NS, figures

RIVALS = TEST_GUESTS / "rivals"
TIMER = TEST_GUESTS / "virtual_time"
BACK_OFF = {"poll_backoff": 128}


def run(lab, guest, case, **settings):
    return lab.run(experiment(program(0, guest, case), **settings))


def run_python(lab, text, **settings):
    (lab.inputs / "main.py").write_text(text)
    return lab.run(experiment(program(0, "/usr/bin/python3", "main.py"), **settings)).text(0)


def test_a_fruitless_call_costs_what_any_other_does(lab):
    output = run(lab, TIMER, "spin")
    assert figures(output) == {"elapsed": 1_000_000, "calls": 99_999}
    assert output.summary["warnings"] == []
    assert figures(run(lab, RIVALS, "scan")) == {"elapsed": 2001 * 10}


def test_logging_and_an_event_loop_take_time_in_proportion_to_their_calls(lab):
    text = run_python(lab, """
import asyncio, logging, time
logging.basicConfig(level=logging.INFO)
async def main():
    for count in 1000, 10000:
        start = time.monotonic_ns()
        for i in range(count):
            logging.info("row %d", i)
            await asyncio.sleep(0)
        print(time.monotonic_ns() - start)
asyncio.run(main())""")
    few, many = map(int, text.split())
    assert few < 100_000 and many == pytest.approx(10 * few, rel=0.001)


@pytest.mark.parametrize("cost", ["0ns", "300ps"])
def test_every_kind_of_wait_ends_when_calls_are_free(lab, cost):
    waits = figures(run(lab, RIVALS, "fruitless_calls", host={"call_cost": cost}))
    assert len(waits) == 9 and all(19_990 <= waited < 20_050 for waited in waits.values()), waits


def test_useful_calls_stay_free(lab):
    assert figures(run(lab, RIVALS, "useful_calls", host={"call_cost": "0ns"})) == {"elapsed": 1}


def test_a_run_that_polling_makes_slow_names_its_hosts(lab, every_round):
    settings = experiment(program(3, RIVALS, "spin_for_120_ms"), program(5, RIVALS, "scan"),
                          program(6, "sleep", 0.01))
    output = lab.run(settings)
    warning, = output.summary["warnings"]
    assert re.match(r"Polling makes this run slow: 120\d{5} calls .*, on h3 \(\d+\), h5 \(\d+\)\.", warning)
    assert [(row["host"], row["added_ns"]) for row in output.summary["polling"]] == [(3, 0), (5, 0)]
    assert warning in output.process.stdout + output.process.stderr
    assert lab.run(settings, "--local", 2).summary["warnings"] == [warning]


def test_slow_polling_is_named_while_the_run_goes_on(lab, every_round):
    lab.start(experiment(program(2, TIMER, "poll_for_an_hour"), stop="4000s"))
    log = lab.path / "process0.log"
    assert "on h2 (" in wait_until(lambda: re.search(r"Polling makes this run slow.*\n", log.read_text()))[0]


def test_backing_off_says_how_much_time_it_added(lab):
    output = run(lab, TIMER, "spin", host=BACK_OFF)
    seen = figures(output)
    assert 1_000_000 <= seen["elapsed"] <= 1_000_000 * (1 + 1 / 128) and seen["calls"] < 1600
    added_ns, = re.findall(r"host.poll_backoff added .* on h0 \(([\d.]+)us\)", output.summary["warnings"][0])
    assert float(added_ns) * 1000 == pytest.approx(seen["elapsed"] - 10 * (seen["calls"] + 1), abs=2)
    assert output.summary["polling"][0]["added_ns"] == pytest.approx(float(added_ns) * 1000, abs=1)
    fine = figures(run(lab, TIMER, "spin", host={"poll_backoff": 4096}))
    assert 1_000_000 <= fine["elapsed"] <= 1_000_000 * (1 + 1 / 4096) and 4096 < fine["calls"] < 20_000


def test_backing_off_waits_for_an_hour_in_few_calls(lab):
    seen = figures(run(lab, TIMER, "poll_for_an_hour", stop="4000s", host=BACK_OFF))
    assert HOUR_NS <= seen["end"] <= HOUR_NS * 1.016 and seen["calls"] < 3100


def test_backing_off_does_not_make_time_explode_in_a_program_that_looks_around(lab):
    assert figures(run(lab, TIMER, "stamp_work", host=BACK_OFF))["end"] < 3000**2 / 2


@pytest.mark.parametrize("hosts", [*([{"call_cost": f"{tens + ones}ns"} for ones in range(1, 11)]
                                     for tens in range(0, 50, 10)), [BACK_OFF]])
def test_no_loop_keeps_a_lock_for_ever_at_any_call_cost(lab, hosts):
    for host in hosts:
        starved = figures(run(lab, RIVALS, "locks", stop="100s", host=host))
        assert starved == {"mutex": 0, "flock": 0, "eventfd": 0, "spinlock": 0}, host


@pytest.mark.parametrize("host", [{}, {"call_cost": "7ns"}, BACK_OFF])
def test_a_polling_python_thread_shares_the_interpreter(lab, host):
    assert run_python(lab, """
import select, threading, time
ticks = []
def tick():
    while True:
        time.sleep(0.001)
        ticks.append(1)
threading.Thread(target=tick, daemon=True).start()
end = time.monotonic() + 0.005
while time.monotonic() < end:
    select.select([], [], [], 0)
print(len(ticks))""", host=host) == "4\n"


def test_threads_that_wait_for_one_listener_share_its_connections(lab):
    counts = figures(run(lab, RIVALS, "acceptors")).values()
    assert sum(counts) == 400 and min(counts) > 70


def test_a_hand_over_without_a_rival_is_exact(lab):
    assert figures(run(lab, RIVALS, "hand_over")) == {"least": 50, "most": 50}  # five calls


def test_backing_off_beside_another_program_gives_one_result_on_any_placement(lab):
    settings = flow_experiment("300us", host=BACK_OFF, topology=fat_tree(4, 2, 2), stop="1ms")
    settings["programs"] = [program("all", GUESTS / "transport", "{index}", "{flows}", "--spin", 1),
                            program("all", TEST_GUESTS / "witness", "{index}", "{hosts}", 5000, 500000)]
    ways = ("--threads", 1), ("--threads", 3, "--epoch", "5ms"), ("--local", 3)
    assert len({lab.run(settings, *way).digest for way in ways}) == 1
