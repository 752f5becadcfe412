"""What a program finds when it times its own work."""
import random

import pytest

from harness import TEST_GUESTS, experiment, program, slowlight

TIMING = TEST_GUESTS / "timing"
COUNTED = {"cpu": "counted"}
WEIGHTS = {-10: 9548, -5: 3121, -1: 1277, 0: 1024, 1: 820, 5: 335, 10: 110, 19: 15}  # Linux's
PAIRS = [(first, second) for clock in "ct" for first in (clock + "r", "r" + clock)
         for second in (first, first[::-1])]


def calibrating(steps, **host):
    return experiment(*(program(number, TIMING, "calibrating", env={"STEPS": each})
                        for number, each in enumerate(steps)), host=host)


def rates(output):
    return [float(output.text(host)) for host in range(len(PAIRS))]


@pytest.mark.parametrize("between, host", [("w", COUNTED), ("s", {}), ("sw", {}), ("l", {"cores": 2})],
                         ids=str)
def test_the_rate_of_rdtsc_is_true_however_it_is_read(lab, between, host):
    output = lab.run(calibrating([between.join(pair) for pair in PAIRS], **host))
    assert rates(output) == pytest.approx([2500] * len(PAIRS), rel=0.001)


@pytest.mark.parametrize("seed", range(len(PAIRS)))
def test_across_a_free_computation_it_is_true_or_the_run_names_the_remedy(lab, seed):
    draw, (first, second) = random.Random(seed), PAIRS[seed]
    settings = calibrating([first + draw.choice(["w", "pw", "wp"]) + second], cores=draw.choice([1, 4]),
                           call_cost=draw.choice(["2ns", "10ns", "1us"]))
    if "c" in first:
        assert float(lab.run(settings).text(0)) == pytest.approx(2500, rel=0.001)
    else:
        assert "Set host.cpu: counted" in lab.run(settings, status=1).summary["reason"]


@pytest.mark.parametrize("work", "ibw")
@pytest.mark.parametrize("host", [{}, {"cores": 2}], ids=str)
def test_it_is_true_across_any_computation_and_after_any_stamps(lab, work, host):
    steps = [stamps + "0" + first + work + second for first, second in PAIRS if "c" in first
             for stamps in ("", "crs" * 10)]
    assert rates(lab.run(calibrating(steps, **host))) == [2500] * len(steps)


@pytest.mark.parametrize("steps, status", [("rtrt" * 4 + "rtwtr", 0), ("trsrttrwrt", 1),
                                           ("ttrwrt", 1), ("crcwcr", 1)])
def test_an_instruction_that_stamps_events_is_not_suspected(lab, steps, status):
    lab.run(calibrating([steps]), status=status)


@pytest.mark.parametrize("steps, status", [("tprbtpr", 0), ("tprwtpr", 1), ("trbtr", 1), ("rpcbcr", 0),
                                           ("crbrpc", 0), ("trbrt", 1)])
def test_nor_is_a_computation_that_is_short_between_parted_reads(lab, steps, status):
    lab.run(calibrating([steps]), status=status)


@pytest.mark.parametrize("steps", ["cprwrc", "crwrpc", "tpprwtr", "rcwrpc"])
def test_so_it_does_if_calls_part_the_reads(lab, steps):
    assert "Set host.cpu: counted" in lab.run(calibrating([steps]), status=1).summary["reason"]


@pytest.mark.parametrize("cores", [1, 2])
def test_rdtsc_does_not_go_back_from_one_thread_to_another(lab, cores):
    output = lab.run(experiment(program(0, TIMING, "handing_over"), host={"cores": cores}))
    assert int(output.text(0)) >= 0


def sharing(niceness, microseconds=40_000, **host):
    env = {"NICENESS": " ".join(map(str, niceness)), "MICROSECONDS": str(microseconds)}
    return experiment(program(0, TIMING, "sharing", env=env), host=host)


def shares(output):
    rounds = list(map(int, output.text(0).split()))
    return [each / sum(rounds) for each in rounds]


@pytest.mark.parametrize("seed", range(4))
def test_threads_share_a_core_by_their_weights(lab, seed):
    draw = random.Random(seed)
    niceness = draw.choices(list(WEIGHTS), k=draw.randint(2, 5))
    weights = [WEIGHTS[nice] for nice in niceness]
    output = lab.run(sharing(niceness, **COUNTED))
    assert shares(output) == pytest.approx([weight / sum(weights) for weight in weights], rel=0.02)
    assert not output.summary["unsupported_calls"]
    divided = lab.run(sharing(niceness, **COUNTED), "--local", 2, "--epoch", "20ms")
    assert divided.digest == output.digest and divided.text(0) == output.text(0)
    slowlight("verify", divided.path)


def test_nice_threads_leave_the_others_a_core_each(lab):
    seen = shares(lab.run(sharing([19, 0, 19, 0], 2000, **COUNTED, cores=2)))
    assert seen[1::2] == pytest.approx([0.493, 0.493], abs=0.01)


def test_turns_follow_the_weights_where_computation_is_free(lab):
    assert shares(lab.run(sharing([0, 5], 2000))) == pytest.approx([0.753, 0.247], abs=0.02)


@pytest.mark.parametrize("host", [{}, {**COUNTED, "cores": 2, "stack": "linux"}], ids=str)
def test_equal_niceness_changes_nothing(lab, host):
    usual, *others = (sorted(map(int, lab.run(sharing([nice] * 2, 100, **host)).text(0).split()))
                      for nice in (0, -20, 19))
    assert others == [pytest.approx(usual, rel=0.03)] * 2


def test_all_clocks_agree_on_work_in_a_start_up(lab):
    script = """: > before; i=0; while [ $i -lt 25000 ]; do i=$((i + 1)); done; : > after
                date +%s.%N; stat -c %.9Y before after"""
    now, before, after = map(float, lab.run(experiment(program(0, "dash", "-c", script), host=COUNTED))
                             .text(0).split())
    assert after - before > 0.02 and 0 < now - after < 0.001
