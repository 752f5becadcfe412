"""Hosts with Linux's stack share processes, where protection keys keep them apart."""
import os
import re
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from harness import fat_tree, program, wait_until
from linux_hosts import linux, on_linux, shell, write_module
from machines import children_of, family

APART = {**os.environ, "SLOWLIGHT_TEST_WITHOUT": "keys"}
PLOTS_END, PLOT_BYTES = 0x4f00 << 32, 48 << 30

pytestmark = pytest.mark.skipif("ospke" not in Path("/proc/cpuinfo").read_text(), reason="no protection keys")

STRAYS = """
    #include <linux/sched.h>
    static long nearby;
    static int stray(const char *text, const struct kernel_param *unused)
    {
        volatile long *own = text[0] == 'k' ? (long *)&jiffies : (long *)current->thread.call;
        volatile long *next = (void *)own - (48L << 30) + (text[0] == 'k' ? 0 : 4096);

        text[1] == 'w' ? *next = 1 : (nearby = *next);
        return 0;
    }
    module_param_call(now, stray, NULL, NULL, 0200);"""


@pytest.mark.parametrize("deed", ["kr", "kw", "bw"])
def test_a_kernels_pointer_into_a_neighbour_faults_as_if_it_were_alone(lab, deed):
    """It reads or writes the next host's kernel, or writes its block."""
    trigger = program(1, "dd", "of=/sys/module/strays/parameters/now", "if=deed", "status=none", start="1ms")
    (lab.inputs / "deed").write_text(deed)
    settings = on_linux(trigger, program(2, "sleep", "1"), show=["deed"],
                        host=linux(modules=[write_module(lab, "strays", STRAYS)]))
    reason = lab.run(settings, "--threads", 1, status=1).summary["reason"]
    assert reason.startswith("h1") and "kernel oops: bad access to address" in reason
    assert lab.run(settings, status=1, env=APART).summary["reason"] == reason


def keys_by_process(output):
    """For each process, the keys of each host's mappings."""
    found = []
    for pid in family(output.process.pid):
        keys = {}
        with suppress(OSError):
            areas = Path(f"/proc/{pid}/smaps").read_text()
            for address, key in re.findall(r"^(\w+)-.*?ProtectionKey: +(\d+)", areas, re.M | re.S):
                if 0 <= (host := (PLOTS_END - int(address, 16)) // PLOT_BYTES) < 16:
                    keys.setdefault(host, set()).add(int(key))
        if len(keys) > 1:
            found.append(keys)
    return sorted(found, key=min)


def test_all_of_a_hosts_memory_has_its_key_also_after_a_restore(lab):
    settings = on_linux(program("0-14", "sleep", "500"), shell(15, "sleep 500; true"), dilation=1,
                        stop="600s", topology=fat_tree(1, 1, 16))
    expected = [{host: {1 + host % 8} for host in hosts} for hosts in (range(8), range(8, 15))]
    output = lab.start(settings, "--threads", 1, "--epoch", "50ms", "--checkpoint-every", "50ms")
    wait_until(lambda: output.virtual_ns > 300_000_000)
    assert keys_by_process(output) == expected
    for worker in children_of(output.process.pid):
        os.kill(worker, signal.SIGKILL)
    wait_until(lambda: output.summary["recoveries"] > 0)
    lost_at = output.virtual_ns
    wait_until(lambda: output.virtual_ns > lost_at + 100_000_000)
    assert keys_by_process(output) == expected
