"""No program can tell that it is translated, and turns and the watchdog go by its instructions."""
import subprocess

import pytest

from execution.test_program_state import GENERATED, SPIN_LOCKS
from execution.test_runtimes import JDK
from harness import TEST_GUESTS, experiment, program
from stock import agrees_with_linux

CHANGING = TEST_GUESTS / "changing_code"
CHANGES = ["next_instruction", "at_random", "own_text", "moved", "forked", "faults", "segments",
           "interrupt_return"]


@pytest.mark.parametrize("case", CHANGES)
def test_code_that_changes_or_faults_does_as_on_linux(lab, case):
    agrees_with_linux(lab, CHANGING, case)


def test_a_library_that_replaces_another_runs_its_own_code(lab):
    for number in 1, 2:
        subprocess.run(["cc", "-shared", "-xc", "-", "-o", lab.inputs / f"{number}.so"], text=True,
                       input=f"int number(void) {{ return {number}; }}", check=True)
    script = """if 1:
        import ctypes, _ctypes
        for name in "121":
            library = ctypes.CDLL("./" + name + ".so")
            print(library.number(), ctypes.cast(library.number, ctypes.c_void_p).value)
            _ctypes.dlclose(library._handle)"""
    words = lab.run(experiment(program(0, "/usr/bin/python3", "-c", script))).text(0).split()
    assert words[::2] == ["1", "2", "1"] and len(set(words[1::2])) == 1


def test_no_result_depends_on_the_cache(lab, monkeypatch):
    settings = experiment(*(program(host, CHANGING, case) for host, case in enumerate(CHANGES)),
                          program(0, SPIN_LOCKS, "counting_rounds"), program(2, SPIN_LOCKS, "undoing"),
                          program(3, SPIN_LOCKS, "pausing"), host={"per_process": 4})
    kept = lab.run(settings)
    monkeypatch.setenv("SLOWLIGHT_TEST_DROP_CACHE", "200")
    assert lab.run(settings).digest == kept.digest


def test_an_instruction_hidden_in_another_is_seeded(lab):
    settings = experiment(program(0, TEST_GUESTS / "misbehave", "gamble"), stop="3ms")
    assert lab.run(settings).text(0) == lab.run(settings).text(0) != ""


def test_an_estimate_that_is_never_reached_costs_nothing(lab):
    agrees_with_linux(lab, GENERATED, "unreached_estimate", host={"watchdog": "100ms"})


def test_a_spin_that_counts_loses_its_turn_after_the_same_round(lab):
    settings = experiment(program("all", SPIN_LOCKS, "counting_rounds"), host={"watchdog": "1s"})
    alone = lab.run(settings)
    assert 500_000 < int(alone.text(0)) < 2_000_000
    settings["host"]["per_process"] = 4
    assert lab.run(settings, "--local", 2).host_files() == alone.host_files()


def test_the_watchdog_counts_instructions(lab):
    def millions_within(watchdog):
        settings = experiment(program(0, SPIN_LOCKS, "reporting"), host={"watchdog": watchdog})
        output = lab.run(settings, status=1)
        assert "host.watchdog" in output.summary["reason"]
        assert "reporting" in (output.path / "crash" / "report.txt").read_text()
        return int((output.path / "crash" / "h0" / "stdout").read_text().split()[-1])

    first, again, twice = map(millions_within, ("50ms", "50ms", "100ms"))
    assert first == again == pytest.approx(twice / 2, abs=1)


STREAMS = """import java.util.stream.*;
public class Streams { public static void main(String[] words) throws Exception {
  long sum = 0;
  for (int i = 0; i < 2000; i++) {
    sum += IntStream.range(0, 300).parallel().mapToLong(x -> System.nanoTime() > 0 ? x : 0).sum();
    sum += IntStream.range(0, 200).boxed().parallel()
        .collect(Collectors.groupingByConcurrent(x -> x % 7)).size();
    sum += IntStream.range(0, 200).parallel().map(x -> x * 31 % 17).sorted().toArray()[5];
    if (i % 50 == 0) Thread.sleep(1);
  }
  System.out.println(sum); } }"""


def test_javas_parallel_streams_finish(lab):
    (lab.inputs / "Streams.java").write_text(STREAMS)
    subprocess.run([JDK / "bin/javac", "Streams.java"], cwd=lab.inputs, check=True)
    command = [JDK / "bin/java", "-XX:-UsePerfData", "-XX:ActiveProcessorCount=4", "-cp", ".", "Streams"]
    assert lab.run(experiment(program(0, *command), host={"watchdog": "2s"})).text(0) == "89714000\n"


def test_nodejs_compiles_and_serves(lab):
    (lab.inputs / "serve.js").write_text("""
        const http = require("http");
        let hash = 0;
        for (let i = 0; i < 3e6; i++) hash = (hash * 31 + i) | 0;
        const server = http.createServer((_, reply) => reply.end(`${hash}`)).listen(8000, "127.0.0.1", () =>
          http.get("http://127.0.0.1:8000", reply => reply.on("data", data => {
            console.log(`${data}`);
            process.exit();
          })));""")
    agrees_with_linux(lab, "/usr/bin/node", lab.inputs / "serve.js")
