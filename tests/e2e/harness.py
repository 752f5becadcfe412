"""Drives the built `slowlight` as a user would, and reads its output folder."""
import csv
import ctypes
import io
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import yaml
import zstandard

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("SLOWLIGHT_BUILD", ROOT / "build"))
SLOWLIGHT = BUILD / "slowlight"
GUESTS = BUILD / "guests"
TEST_GUESTS = BUILD / "tests" / "guests"

# Only ends a hang: no test depends on how fast the machine is.
PATIENCE_S = 600

# A program keeps ignoring the signals that its parent ignored, as under nohup or in a script's background.
# Python's own call works only on the main thread, where pytest-xdist does not always run the tests.
for inherited in signal.SIGHUP, signal.SIGINT:
    if signal.getsignal(inherited) == signal.SIG_IGN:
        ctypes.CDLL(None).signal(inherited, None)


def fat_tree(pods=2, racks=2, hosts=2, **topology):
    """A non-blocking tree. By default h0-h1 share a rack, h0-h2 a pod, and h0-h4 only the core."""
    tree = {"pods": pods, "racks_per_pod": racks, "hosts_per_rack": hosts, "rack_uplinks": hosts}
    if pods > 1:
        tree["pod_uplinks"] = racks * hosts
    return {"fat_tree": tree, "rate": "100Gbps", "latency": "2us", "mtu": 4200, **topology}


def program(hosts, *run, **settings):
    return {"hosts": hosts, "run": [str(word) for word in run], **settings}


def experiment(*programs, **settings):
    return {"seed": 1, "stop": "10s", "topology": fat_tree(), "programs": list(programs), **settings}


def flow_experiment(duration="1ms", **settings):
    """The bundled transport on every host of a 32-host tree, under web-search load."""
    traffic = {"sizes": "websearch", "load": 0.5, "start": "100us", "duration": duration}
    return experiment(program("all", GUESTS / "transport", "{index}", "{flows}"),
                      **{"topology": fat_tree(4, 2, 4), "traffic": traffic, **settings})


def wait_until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.02)
    return value


def slowlight(*arguments, status=0, **options):
    done = subprocess.run([SLOWLIGHT, *map(str, arguments)], capture_output=True, text=True,
                          timeout=PATIENCE_S, **options)
    assert done.returncode == status, f"exit status {done.returncode}\n{done.stdout}\n{done.stderr}"
    return done


def paper_table(script, *arguments):
    """What a script in bench/ prints."""
    command = [ROOT / "bench" / script, *arguments, "--build", BUILD]
    printed = subprocess.check_output(list(map(str, command)), text=True, timeout=PATIENCE_S)
    return list(csv.DictReader(printed.splitlines()))


class Output:
    """An output folder."""

    def __init__(self, path):
        self.path = path
        self.process = None  # a Popen while it runs in the background, or a CompletedProcess

    @property
    def summary(self):
        return json.loads((self.path / "summary.json").read_text())

    @property
    def virtual_ns(self):
        """What is committed so far."""
        return self.summary["virtual_ns"] if (self.path / "summary.json").exists() else 0

    @property
    def digest(self):
        return self.summary["digest"]

    def table(self, name):
        data = (self.path / name).read_bytes()
        if name.endswith(".zst"):
            reader = zstandard.ZstdDecompressor().stream_reader(io.BytesIO(data), read_across_frames=True)
            data = reader.read()
        return list(csv.DictReader(io.StringIO(data.decode())))

    def text(self, host, name="stdout"):
        path = self.path / "hosts" / f"h{host}" / name
        return path.read_text() if path.exists() else ""

    def host_files(self):
        hosts = self.path / "hosts"
        files = (path for path in hosts.rglob("*") if path.is_file())
        return {str(path.relative_to(hosts)): path.read_bytes() for path in files}


class Lab:
    """A scratch folder for experiments. Ends the processes that it started."""

    def __init__(self, path):
        self.path = path
        self.inputs = path / "experiment"
        self.inputs.mkdir()
        self.runs = 0
        self.processes = []

    def _command(self, settings, options):
        self.runs += 1
        file = self.inputs / "experiment.yaml"
        file.write_text(settings if isinstance(settings, str) else yaml.safe_dump(settings))
        output = Output(self.path / f"out{self.runs}")
        threads = [] if "--threads" in options else ["--threads", 2]
        return output, ["run", file, "-o", output.path, *threads, *options]

    def run(self, settings, *options, status=0, **popen):
        output, command = self._command(settings, options)
        output.process = slowlight(*command, status=status, **popen)
        return output

    def run_for_peak(self, settings, *options):
        """Also returns the most bytes that a process held. A child of ours would start from our own peak."""
        output, command = self._command(settings, options)
        peak = self.path / "peak"
        subprocess.run(["time", "-f", "%M", "-o", peak, SLOWLIGHT, *map(str, command)], check=True,
                       timeout=PATIENCE_S)
        return output, int(peak.read_text()) * 1024

    def start(self, settings, *options, **popen):
        output, command = self._command(settings, options)
        output.process = self.spawn(*command, **popen)
        return output

    def spawn(self, *arguments, prefix=(), **popen):
        with open(self.path / f"process{len(self.processes)}.log", "w") as log:
            command = [*prefix, SLOWLIGHT, *map(str, arguments)]
            process = subprocess.Popen(command, stdout=log, stderr=log, **popen)
        self.processes.append(process)
        return process

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
