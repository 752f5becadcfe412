"""A polling loop that writes to a shared mapping is skipped only if nothing else maps that word."""
import pytest

from harness import TEST_GUESTS, experiment, program


def counting(mapped, microseconds, cpu):
    return experiment(program(0, TEST_GUESTS / "shared_counter", mapped, microseconds), host={"cpu": cpu},
                      stop="1000s")


@pytest.mark.parametrize("cpu", ["free", "counted"])
@pytest.mark.parametrize("mapped", ["once", "twice"])
def test_skipping_changes_no_result(lab, request, mapped, cpu):
    skipped = lab.run(counting(mapped, 50_000, cpu))
    assert (int(skipped.text(0)) == 1_500_000) == (mapped == "twice")
    request.getfixturevalue("every_round")
    plain = lab.run(counting(mapped, 50_000, cpu))
    assert (plain.text(0), plain.digest) == (skipped.text(0), skipped.digest)


def test_more_rounds_than_a_machine_could_make(lab):
    assert int(lab.run(counting("once", 300_000_000, "free")).text(0)) == pytest.approx(3e10, abs=2)
