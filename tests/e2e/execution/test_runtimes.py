"""Language runtimes, shell scripts, forking servers and sanitizer builds, as they come."""
import csv
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import ROOT, experiment, program
from stock import example, run_everywhere

EXAMPLES = ROOT / "examples" / "programs"


def run_example(lab, name, *files):
    for file in files:
        shutil.copy(EXAMPLES / file, lab.inputs)
    output = run_everywhere(lab, example(name))
    assert output.summary["unsupported_calls"] == {}
    return output


def test_static_go_program(lab):
    subprocess.run(["go", "build", "-o", lab.inputs / "web", EXAMPLES / "web.go"], check=True,
                   env={**os.environ, "CGO_ENABLED": "0", "GOCACHE": str(lab.path / "go")})
    assert run_example(lab, "go").text(7).startswith("32000000 bytes in ")


def test_python_asyncio(lab):
    output = run_example(lab, "asyncio", "echo.py")
    for host, links in (1, 2), (2, 4), (7, 6):
        times = [int(ns) for ns in re.findall(r"hello \d after (\d+) ns", output.text(host))]
        assert times == pytest.approx([2 * links * 2000 + 250] * 3, abs=250)


def test_python_multiprocessing(lab):
    code = "import multiprocessing as m; print(sum(m.Pool(3).map(abs, range(-100, 0))))"
    assert lab.run(experiment(program(0, "/usr/bin/python3", "-c", code))).text(0) == "5050\n"


def test_shell_script_starts_a_server_and_a_client(lab):
    output = run_example(lab, "shell", "neighbours.sh")
    assert (output.text(0), output.text(7)) == ("HELLO FROM H7\n", "HELLO FROM H0\n")


def test_curl_with_nginx(lab):
    output = run_example(lab, "nginx", "nginx.conf")
    assert output.host_files()["h7/nginx"] == Path("/usr/sbin/nginx").read_bytes()
    assert '"GET /nginx HTTP/1.1" 200' in output.text(0, "access.log")
    assert output.text(0, "stderr") == ""


def test_redis_benchmark_with_redis_server(lab):
    output = run_example(lab, "redis")
    rows = list(csv.DictReader(output.text(7).splitlines()))
    assert [row["test"] for row in rows] == ["SET", "GET"]
    assert all(float(row["min_latency_ms"]) == 0.024 for row in rows)  # twelve links
    assert output.host_files()["h0/dump.rdb"].startswith(b"REDIS")


BUGGY = r"""
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
static void* work(void* size) {
  volatile char* memory = malloc(16);
  volatile int large = 0x7fffffef;
  large += (int)(long)size + 1;
  memory[(long)size] = 1;
  free((void*)memory);
  return NULL;
}
int main(int argc, char** argv) {
  pthread_t thread;
  pthread_create(&thread, NULL, work, (void*)atol(argv[argc - 1]));
  pthread_join(thread, NULL);
  puts("finished");
}
"""


@pytest.mark.parametrize("sanitizer, finding", [
    ("address", r"heap-buffer-overflow[\s\S]* in work .*buggy.c:9"),
    ("undefined", r"buggy.c:8:\d+: runtime error: signed integer")])
def test_sanitizer_builds_run_and_report(lab, sanitizer, finding):
    (lab.inputs / "buggy.c").write_text(BUGGY)
    subprocess.run(f"gcc -g -fsanitize={sanitizer} -fno-sanitize-recover -o buggy buggy.c".split(),
                   cwd=lab.inputs, check=True)
    correct, wrong = (program(0, "./buggy", index, env={"ASAN_OPTIONS": "detect_leaks=0"})
                      for index in (15, 16))
    assert run_everywhere(lab, experiment(correct, program(7, "sleep", 1))).text(0) == "finished\n"
    failed = lab.run(experiment(wrong), status=1)
    assert re.search(finding, (failed.path / "crash" / "h0" / "stderr").read_text())


JDK = Path("/usr/lib/jvm/java-17-openjdk-amd64")
GAPS = """public class Gaps { public static void main(String[] words) {
  double sum = 0;
  for (int i = 1; i <= 100000; i++) sum += Math.log(i) + Math.sin(i) + Math.exp(1.0 / i);
  byte[][] kept = new byte[20000][];  // the collector reads both rdtsc and clocks around its work
  for (int i = 0; i < 200000; i++) kept[i % kept.length] = new byte[200];
  System.out.println((long) sum); } }"""


def test_java_starts_and_computes(lab):
    (lab.inputs / "Gaps.java").write_text(GAPS)
    subprocess.run([JDK / "bin/javac", "Gaps.java"], cwd=lab.inputs, check=True)
    command = [JDK / "bin/java", "-XX:-UsePerfData", "-Xmx32m", "-cp", ".", "Gaps"]
    native = subprocess.check_output(command, cwd=lab.inputs, text=True)
    assert lab.run(experiment(program(0, *command))).text(0) == native
