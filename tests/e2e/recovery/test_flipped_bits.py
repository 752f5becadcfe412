"""Bits flip in a worker's memory. That may cost time, but no result is ever made of two attempts."""
import bisect
import contextlib
import signal
import struct
import time

from harness import GUESTS, PATIENCE_S, experiment, fat_tree, program, slowlight
from machines import await_progress, events, family, kill, status, while_alive
from rebuilding import Site, count_epochs


def replace_in_memory(pid, old, new):
    """In the private pages that it has touched. Returns how many copies there were."""
    found = 0
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory, open(f"/proc/{pid}/smaps") as regions:
        for words in map(str.split, regions.readlines()):
            if "-" in words[0]:
                mode, (start, end) = words[1], (int(edge, 16) for edge in words[0].split("-"))
            elif words[0] == "Rss:" and int(words[1]) and mode == "rw-p":
                memory.seek(start)
                content, at = memory.read(min(end - start, 64 << 20)), -1
                while (at := content.find(old, at + 1)) >= 0:
                    memory.seek(start + at)
                    found += memory.write(new) > 0
    return found


@contextlib.contextmanager
def paused(*pids):
    kill(*pids, signum=signal.SIGSTOP)
    yield
    kill(*pids, signum=signal.SIGCONT)


def test_an_epoch_that_fails_the_audit_is_run_again(lab):
    settings = experiment(program(0, "bash", "-c", "echo hello >/dev/udp/h1/9"), program(1, "sleep", "4"),
                          topology={**fat_tree(1, 1, 2), "latency": "1s"}, stop="5s",
                          trace={"packets": "all"})
    calm = lab.run(settings)
    arrival_ps = next(int(row["time_ps"]) for row in calm.table("trace.csv.zst") if row["event"] == "receive")
    output = lab.start({**settings, "dilation": 2}, "--epoch", "50ms", "--threads", 1)
    worker, = await_progress(output, 1_100_000_000)
    with paused(worker):
        assert replace_in_memory(worker, *(struct.pack("<Q", arrival_ps ^ bit) for bit in (0, 1 << 24)))
    assert output.process.wait(PATIENCE_S) == 0
    assert "the audit failed" in events(output) and output.summary["recoveries"] == 1
    assert output.digest == calm.digest
    slowlight("verify", output.path)


def test_a_rebuilt_folder_does_not_join_an_epoch_to_the_successors_of_another_attempt(lab):
    site = Site(lab)
    settings = experiment(program(0, "sh", "-c", "while :; do echo the-byte-is-A; sleep 0.02; done"),
                          stop="3600s", dilation=1)
    output = site.output = site.start(settings, 1)
    printed = output.path / "hosts/h0/stdout"
    while_alive(output, printed.exists)

    def has_flipped():
        for pid in family(site.workers[0].pid)[1:]:
            with contextlib.suppress(OSError):  # It was a `sleep`.
                replace_in_memory(pid, b"the-byte-is-A", b"the-byte-is-B")
        return "B" in printed.read_text()
    while_alive(output, has_flipped)
    site.stop()

    joint = count_epochs(output)
    for path in output.path.glob("committed/*.segments"):
        path.unlink()
    site.go_on(["sound"])
    site.stop_after(4)
    assert "B" not in printed.read_text()

    site.lose_folder()
    for path in site.disk("sound").glob("run-*/segments/*"):
        if int(path.name[:6]) < joint:
            path.unlink()
    site.go_on([0, "sound"], "--join-timeout", "2s")
    assert output.process.wait(PATIENCE_S) == 1
    assert "went on from another attempt" in site.log.read_text() and not printed.exists()


def test_a_completion_that_changes_before_its_commit_is_run_again(lab):
    starts = "".join(f"0,1,1000,{each * 300_000_007}\n" for each in range(40))
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + starts)
    settings = experiment(program("all", GUESTS / "transport", "{index}", "{flows}"), stop="20s",
                          topology=fat_tree(1, 1, 2), traffic={"file": "flows.csv"})
    calm = lab.run(settings).table("flows.csv")
    done_ns = [int(row["start_ns"]) + int(row["fct_ns"]) for row in calm]
    output = lab.start({**settings, "dilation": 1}, "--epoch", "2s", "--threads", 1)
    worker, = await_progress(output, 1)

    def is_noticed():
        with paused(worker):
            flow = max(bisect.bisect(done_ns, status(output)["partitions"][0]["clock_ns"] or 0) - 1, 0)
            replace_in_memory(worker, *(struct.pack("<QQ", flow ^ bit, done_ns[flow] * 1000)
                                        for bit in (0, 1 << 20)))
        time.sleep(0.3)
        return "changed in memory" in events(output)
    while_alive(output, is_noticed)
    output.process.terminate()
    assert output.process.wait(PATIENCE_S) == 1
    slowlight("verify", output.path)
