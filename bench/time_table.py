#!/usr/bin/python3
"""Says where a run's wall time went, from the logs in its output folder, as Markdown.

    bench/time_table.py out --verify-s 12.5 --exchange-ms 3.1

The limit is the run's own compute, spread evenly over those that worked or over all, and one exchange for
each of its rounds: `--exchange-ms`, from bare_exchange, or else the run's quickest empty one.
"""
import argparse
import csv
import json
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import mean, median

Row = dict[str, float]
Epoch = list[Row]  # by partition
ROBBED, MORE_WORK, SLOWER, PAUSE_S = 0.1, 1.25, 1.25, 1.0


def read_epochs(folder: Path) -> list[Epoch]:
    epochs: list[Epoch] = []
    with open(folder / "partitions.csv") as table:
        for row in csv.DictReader(table):
            if "copied_s" not in row:
                raise SystemExit(f"{folder} was begun by an earlier release, which logged too little")
            if row["partition"] == "0":
                epochs.append([])
            epochs[-1].append({key: float(value) for key, value in row.items() if key != "shape"})
    return epochs


def team_of(epoch: Epoch) -> Epoch:
    return [row for row in epoch if row["windows"] > 0]


def total(teams: list[Epoch], column: str) -> float:
    """Of a mean member."""
    return sum(mean(row[column] for row in team) for team in teams)


def spread(times: Iterable[float]) -> list[float]:
    ordered = sorted(times)
    most = ordered[(len(ordered) - 1) * 9 // 10]
    return [min(ordered[len(ordered) // 2], most), most, ordered[-1]]


def checkpoint_spreads(epochs: list[Epoch], column: str) -> list[list[float]]:
    """From each checkpoint's pause to when the workers had stored it, or a copy."""
    pauses = [(index, max(row["finished_s"] - row["checkpoint_s"] for row in team_of(epoch)))
              for index, epoch in enumerate(epochs) if any(row["checkpoint_s"] for row in epoch)]
    spreads = []
    for (_, began), (before_next, _) in zip(pauses, pauses[1:] + [(len(epochs), 0.0)]):
        times = [row[column] - began for row in team_of(epochs[before_next - 1]) if row[column] > began]
        if times:
            spreads.append(spread(times))
    return spreads


def pace(row: Row) -> float:
    return row["compute_s"] / max(row["packets"], 1)


def causes_of_tail(teams: list[Epoch]) -> dict[str, float]:
    """Each member's tail in each epoch goes to the first cause that fits."""
    causes: dict[str, float] = defaultdict(float)
    for team in teams:
        usual_pace, usual_packets = median(map(pace, team)), median(row["packets"] for row in team)
        for row in team:
            if row["longest_s"] > PAUSE_S and row["tail_s"] > row["longest_s"] / 2:
                causes["a pause"] += row["tail_s"]
                continue
            causes["it began late, awaiting frames or its core"] += row["late_start_s"]
            causes["its cores were being taken" if row["robbed"] >= ROBBED
                   else "a slower machine" if pace(row) > SLOWER * usual_pace
                   else "more work" if row["packets"] > MORE_WORK * usual_packets
                   else "a brief stall of a usual machine"] += row["tail_s"] - row["late_start_s"]
    return causes


def table(head: list[str], rows: Iterable[Iterable[object]]) -> str:
    lines = [head, ["---"] * len(head), *rows]
    cells = ([f"{cell:.3g}" if isinstance(cell, float) else str(cell) for cell in line] for line in lines)
    return "".join(f"| {' | '.join(line)} |\n" for line in cells)


def describe_limit(teams: list[Epoch], machines: int, wall_s: float, exchange_ms: float | None) -> str:
    rounds, sizes = total(teams, "windows"), sorted({len(team) for team in teams})
    work_s = sum(row["compute_s"] for team in teams for row in team)
    exchange_ms = exchange_ms or 1e3 * min(total([team], "latency_s") for team in teams)
    exchanges_s = rounds * exchange_ms / 1e3
    worked = f"{sizes[0]} to {sizes[-1]}" if len(sizes) > 1 else sizes[0]
    rows = ([size, work_s / size, exchanges_s, limit_s, wall_s / limit_s]
            for size in sorted({sizes[-1], machines}) for limit_s in [work_s / size + exchanges_s])
    return (f"It took **{wall_s:.0f} s,** and {worked} of the {machines} machines worked.\n\n"
            + table(["Spread over", "Compute, s", f"{rounds:,.0f} exchanges of {exchange_ms:.1f} ms, s",
                     "The limit, s", "The run over that"], rows))


def describe_phases(epochs: list[Epoch], teams: list[Epoch], wall_s: float, verify_s: float) -> str:
    rounds = total(teams, "windows")
    round_ms = 1e3 * (total(teams, "compute_s") + total(teams, "exchange_s")) / rounds
    rows: list[list[object]] = [
        ["Launch: joined, s", *spread(row["joined_s"] for row in epochs[0])],
        ["Set-up: ready, s", *spread(row["ready_s"] for row in epochs[0])],
        [f"A window: sent, ms of {round_ms:.1f}",
         *(1e3 * total(teams, column) / rounds for column in ("half_s", "most_s", "last_s"))]]
    for name, column in ("stored", "saved_s"), ("copied", "copied_s"):
        if spreads := checkpoint_spreads(epochs, column):
            rows.append([f"Each of {len(spreads)} checkpoints: {name}, s", *map(mean, zip(*spreads))])
    rows += [["End: the last epoch, s", *spread(row["finished_s"] for row in epochs[-1])],
             ["The coordinator's results, s", "", "", wall_s], ["`verify`, s", "", "", wall_s + verify_s]]
    return table(["Phase", "Half", "90%", "The last"], rows)


def describe_shares(epochs: list[Epoch], teams: list[Epoch], wall_s: float, verify_s: float) -> str:
    sums = defaultdict(float, {column: total(teams, column) for column in teams[0][0]})
    began_s = max(row["ready_s"] for row in epochs[0])
    ended_s = max(row["finished_s"] for row in epochs[-1])
    working_s = sums["compute_s"] + sums["sending_s"]
    most_s = max(sums["most_s"], working_s)
    last_s = max(sums["last_s"], most_s)
    parts = {"Computing": sums["compute_s"], "Sending": sums["sending_s"],
             "Waiting, until 90% have sent": most_s - working_s,
             "Waiting for the last tenth": last_s - most_s,
             "Waiting for the last one's frames": sums["compute_s"] + sums["exchange_s"] - last_s,
             "Saving checkpoints": sums["checkpoint_s"], "Waiting for disks": sums["disk_s"],
             "Shifts": sums["move_s"]}
    if sums["pacing_s"] > 0:
        parts["Holding the dilation"] = sums["pacing_s"]
    parts["Between epochs, and recoveries"] = ended_s - began_s - sum(parts.values())
    parts |= {"Launch and set-up": began_s, "Results and `verify`": wall_s + verify_s - ended_s}
    return table(["A member's time", "s", "Share"],
                 ([name, seconds, f"{seconds / (wall_s + verify_s):.0%}"] for name, seconds in parts.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--verify-s", type=float, default=0, help="what `slowlight verify` took")
    parser.add_argument("--exchange-ms", type=float)
    arguments = parser.parse_args()
    epochs = read_epochs(arguments.folder)
    teams = [team for team in map(team_of, epochs) if team]
    wall_s = json.loads((arguments.folder / "summary.json").read_text())["wall_s"]
    causes = causes_of_tail(teams)
    print(describe_limit(teams, len(epochs[0]), wall_s + arguments.verify_s, arguments.exchange_ms))
    print(describe_phases(epochs, teams, wall_s, arguments.verify_s))
    print(describe_shares(epochs, teams, wall_s, arguments.verify_s))
    tail_s = max(sum(causes.values()), 1e-9)
    print(table(["Why the last was last", "Share of the tail"],
                ([cause, f"{causes[cause] / tail_s:.0%}"] for cause in sorted(causes))))


if __name__ == "__main__":
    main()
