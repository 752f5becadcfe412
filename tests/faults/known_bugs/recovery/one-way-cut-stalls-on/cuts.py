"""See case.sh."""
import os
import signal
import sys
import time
import traceback
from lab import Lab


def play(lab):
    def clock():
        return min([p["clock_ns"] or 0 for p in lab.status().get("partitions", [])] or [0])

    # Some datagrams are lost while the shapes are timed, on paths that a ring does not use. So the ring wins.
    losses = [
        lab.cut(f"w{i}", ("input",), [f"w{i + 1}", f"w{i + 2}"], "ip protocol udp numgen random mod 100 < 70")
        for i in (0, 3, 6)
    ]
    lab.run("x/e.yaml", "--workers", 9, "--epoch", "200ms", "--no-rebalance")
    for w in lab.workers:
        lab.boot(w)
        assert lab.wait(lambda: any(line.startswith(w) and "joined" in line for line in lab.lines), 20)
    assert lab.wait(lab.epochs, 40)
    if "ring" not in (lab.out / "partitions.csv").read_text():
        return None
    for end in losses:
        end()
    late, cuts = [], 0
    while cuts < 14 and not late:
        epochs = len(lab.epochs())
        assert lab.wait(lambda: len(lab.epochs()) > epochs + 3, 20)
        w = lab.workers[cuts % 6]
        others = [x for x in lab.workers if x != w]
        cuts += 1
        heal = lab.cut(w, ("input", "output") if os.environ.get("CONTROL") == "1" else ("input",), others)
        time.sleep(1.75)
        heal()
        healed, seen = time.time(), set()

        def moves():
            return seen.add(clock()) or len(seen) > 3

        # A socket that still backs off tells this from a busy machine.
        is_stuck = not lab.wait(moves, 1) and "backoff:3" in lab.sh(w, "ss -tinH state established")
        assert lab.wait(moves, 20)
        if is_stuck:
            late.append(f"{time.time() - healed:.2f} s")
    print(
        f"after {len(late)} of {cuts} cuts the clocks stood still for over a second more:",
        ", ".join(late) or "none",
    )
    return int(bool(late))


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
for _ in range(8):
    lab = None
    try:
        lab = Lab("lab", 9)
        verdict = play(lab)
    except Exception:
        traceback.print_exc()
        verdict = 2
    finally:
        lab and lab.close()
    if verdict is not None:
        sys.exit(verdict)
print("the workers never chose a ring")
sys.exit(2)
