"""A researcher's own transport of the RDMA NIC."""
import re

import pytest

from harness import ROOT, fat_tree, slowlight
from machines import assert_outlives_a_kill_and_a_move
from nic_transports import TRANSPORTS, playing

INCAST = [(host, 0, 500_000) for host in range(1, 8)]

# Its window follows a global, so results show whose that is.
COUNTING = """#include <assert.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include "slowlight_law.h"
static volatile int acks, zero;
int deep(int n) { return n < 0 ? 0 : deep(n + 1) / acks + deep(n + 2); }
static void on_ack(const struct law_event* e) {
  e->flow->window = pow(2, ++acks % 4);
  nic_log("acks", acks);
  if (acks == 20 && e->device->address % 256 == 2) { DEED; }
}
static const struct law law = {.ack = on_ack};
"""


def own(lab, source, flows=INCAST, like="swift", **settings):
    (lab.inputs / "mine.c").write_text(source)
    return playing(lab, flows, like, host={"rdma": {"transport": "./mine.c"}}, topology=fat_tree(),
                   **settings)


def counting(lab, deed="", **settings):
    return own(lab, COUNTING.replace("DEED", deed), **settings)


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_built_in_transport_as_a_file_has_the_same_digest(lab, transport):
    settings = own(lab, f'#include "{ROOT}/src/rdma/{transport}.c"', like=transport,  # beside its headers
                   faults=[{"link": "h0<>tor0", "loss": 0.01}])
    built_in = lab.run({**settings, "host": {"rdma": {"transport": transport}}})
    assert lab.run(settings, "--local", 2).digest == built_in.digest


def test_globals_are_each_nics_own_and_can_be_logged(lab):
    output = lab.run(counting(lab, "static int (*volatile call)(int) = abs; assert(call(-acks) == 20)"))
    slowlight("verify", output.path)
    for host in 1, 7:
        rows = (output.path / f"hosts/h{host}/nic-series.csv").read_text()
        assert re.findall(r",acks,(\d+)", rows) == [str(n + 1) for n in range(123)]


@pytest.mark.parametrize("deed, words", [
    ("((int*)e->state)[1 << 20] = 1", "reached outside its memory in `receive`"),
    ("*(int*)(long)zero = 1", "used a null pointer"),
    ("volatile char big[20000 + zero]; big[zero] = 1", "overflowed its stack"),
    ("acks = deep(0)", "nested over 200 calls"),
    ("acks /= zero", "divided by zero"),
    ("for (int i = zero; i != 1; i += 2) {}", "over 10 million steps"),
    ("((void (*)(void))(long)acks)()", "bad pointer"),
    ("nic_log((char*)(1 << 30), 1)", "reached outside its memory"),
    ("assert(acks < 20)", "failed: acks < 20")])
def test_a_bug_fails_the_run_by_name_however_it_is_placed(lab, deed, words):
    outputs = [lab.run(counting(lab, deed), *options, status=1) for options in ([], ["--local", 2])]
    said = [re.search(r".*h1's RDMA transport.*", output.process.stderr)[0] for output in outputs]
    assert words in said[0] and said[0] == said[1]


@pytest.mark.parametrize("deed, words", [
    ("acks = nothing", "mine.c:11"), ('printf("%d", acks)', "needs an operating system"),
    ("acks = (long)malloc(acks)", "needs an operating system"),
    ("void elsewhere(void); elsewhere()", "elsewhere")])
def test_what_cannot_be_built_is_refused(lab, deed, words):
    assert words in lab.run(counting(lab, deed), status=2).process.stderr


def test_its_state_outlives_a_kill_and_a_move(lab):
    settings = counting(lab, flows=[(host, 0, 9_000_000) for host in range(1, 8)], stop="6ms")
    assert_outlives_a_kill_and_a_move(lab, settings)


def test_a_run_keeps_its_transport_and_a_new_one_sees_an_edit(lab):
    first = lab.run(counting(lab))
    assert lab.run(counting(lab, "acks += 1")).digest != first.digest
    assert "sends are as recorded" in slowlight("replay", first.path, "--host", 1).stderr
    (lab.inputs / "mine.c").unlink()
    again = slowlight("run", first.path / "experiment.yaml", "-o", lab.path / "again")
    assert first.digest in again.stdout


def test_gdb_stops_inside_it_and_at_its_bug(lab):
    output = lab.run(counting(lab, "acks /= zero"), status=1)
    commands = "break on_ack if acks == 7\ncontinue\nprint e->flow->window\ncontinue\n"
    text = slowlight("replay", output.path, "--host", 1, "--gdb", input=commands).stdout
    assert re.search(r"on_ack .*mine.c:9.*= 8\n.*SIGFPE.*mine.c:11", text, re.S), text


def test_hooks_that_wrap_a_laws_see_every_packet(lab):
    source = """#define transport inner
#include "slowlight_law.h"
#undef transport
static void on_open(const struct law_event* e) { e->flow->rate = 50e9; }
static const struct law law = {.delivery = LAW_ROCE, .open = on_open};
static void transmit(struct nic_device* d, struct nic_connection* c) {
  nic_log("data", 1), law_transmit(d, c);
}
const struct nic_transport transport = {.setup = law_setup, .start = law_start, .open = law_open,
  .close = law_close, .posted = law_plan, .transmit = transmit, .receive = law_receive, .timer = law_timer};
"""
    (lab.inputs / "mine.c").write_text(source)
    settings = playing(lab, [(0, 1, 4_096_000)], "dcqcn")
    output = lab.run({**settings, "host": {"rdma": {"transport": "./mine.c"}}})
    assert output.text(0, "nic-series.csv").count(",data,") == 1000
