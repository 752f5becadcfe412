"""[[gnu::flatten]] copies all that a function calls into it, so one rare call can slow every packet."""
import re
import subprocess

import pytest

from harness import BUILD

RUNTIME = BUILD / "src/runtime/guest_runtime"
ADVICE = "mark the rare calls that were added as [[gnu::noinline]], or measure before raising the limit"


def output_of(*command):
    return subprocess.run([*command, RUNTIME], check=True, capture_output=True, text=True).stdout


@pytest.fixture(scope="module")
def hot_functions():
    """The name, size and stack frame of each."""
    end = re.search(r"(\w+) T runtime_hot_end", output_of("nm"))[1]
    parts = re.split(r"\n(\w+) <(.*)>:\n", output_of("objdump", "-dC", f"--stop-address=0x{end}"))
    starts = [int(address, 16) for address in [*parts[1::3], end]]
    frames = [max((int(size, 16) for size in re.findall(r"sub +\$(0x\w{1,8}),%rsp", code)), default=0)
              for code in parts[3::3]]
    return [(name, starts[i + 1] - starts[i], frames[i]) for i, name in enumerate(parts[2::3])]


@pytest.mark.parametrize("is_tcp, bytes_max", [(False, 63_000), (True, 65_000)])
def test_the_runtimes_hot_code_stays_small(hot_functions, is_tcp, bytes_max):
    sizes = [(size, name) for name, size, _ in hot_functions if ("tcp" in name.lower()) == is_tcp]
    assert 0 < sum(size for size, _ in sizes) <= bytes_max, f"{ADVICE}: {sorted(sizes)[-8:]}"


def test_hot_frames_stay_within_the_stack_that_is_prefetched(hot_functions):
    assert not {name: frame for name, _, frame in hot_functions if frame > 768}, ADVICE
