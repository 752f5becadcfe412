"""`verify` accepts a true record, and rejects each way of doctoring it."""
import csv
import io
import json
import os
import re
import shutil
import subprocess

import pytest
import zstandard

from harness import SLOWLIGHT, Lab, Output, flow_experiment, slowlight


def recorded(tmp_path_factory, **trace):
    incast = {"senders": 24, "size": "64kB", "load": 0.2}
    settings = flow_experiment(switch={"port_buffer": "60kB"}, trace=trace)
    settings["traffic"].update(incast=incast, duration="200us" if trace else "2ms")
    output = Lab(tmp_path_factory.mktemp("lab")).run(settings, "--local", 3)
    assert output.summary["packets"]["dropped"] > 0
    return output


@pytest.fixture(scope="module")
def traced(tmp_path_factory):
    return recorded(tmp_path_factory, packets="all", windows=True)


@pytest.fixture(scope="module")
def sampled(tmp_path_factory):
    return recorded(tmp_path_factory)


def doctored(original, tmp_path, name, change):
    """What verify says about a copy in which `change` has edited the rows of one table."""
    copy = Output(shutil.copytree(original.path, tmp_path / "copy"))
    rows = copy.table(name)
    text = io.StringIO()
    writer = csv.DictWriter(text, list(rows[0]), lineterminator="\n")
    change(rows)
    writer.writeheader()
    writer.writerows(rows)
    data = text.getvalue().encode()
    (copy.path / name).write_bytes(zstandard.compress(data) if name.endswith(".zst") else data)
    lines = slowlight("verify", copy.path, status=1).stdout.splitlines()
    return "\n".join(line for line in lines if "BROKEN" in line)


def receptions(rows):
    return [row for row in rows if row["event"] == "receive"]


def test_a_full_trace_allows_every_check(traced):
    report = slowlight("verify", traced.path).stdout
    assert report.count("holds") == 11
    assert f"all {traced.summary['packets']['sent']} packets" in report


def test_a_default_run_allows_every_check(sampled):
    report = slowlight("verify", sampled.path).stdout
    assert "not checked" not in report and "at most 2000000 ps ahead" in report


@pytest.mark.parametrize("change, complaint", [
    (lambda rows: rows[1].update(ahead_ps=int(rows[1]["bound_ps"]) + 1), "ahead of unfinished work"),
    (lambda rows: rows[1].update(behind_ps=1), "ahead of unfinished work"),
    (lambda rows: rows[1].update(floors="0"), "the same windows"),
    (lambda rows: rows[1].update(bound_ps=4_000_000), "exceeds the lookahead"),
    (lambda rows: rows.pop(1), "missing or repeated"),
    (lambda rows: rows.pop(), "lacks a partition"),
])
def test_skew_in_the_record_that_is_always_kept(sampled, tmp_path, change, complaint):
    assert complaint in doctored(sampled, tmp_path, "skew.csv.zst", change)


def test_checksums_that_agree_with_each_other_but_not_with_what_the_far_end_stored(sampled, tmp_path):
    def agree(rows):
        row = next(row for row in rows if row["on_wire"] == "0" and row["sent"] != "0")
        row.update(sent_checksum="1", received_checksum="1")

    assert "what the committed epochs received" in doctored(sampled, tmp_path, "links.csv.zst", agree)


def test_a_false_dilation(sampled, tmp_path):
    assert "the dilation was" in doctored(sampled, tmp_path, "epochs.csv",
                                          lambda rows: rows[0].update(dilation=0.01))


def test_too_much_skew(traced, tmp_path):
    def hurry(rows):
        row = rows[len(rows) // 2]
        window = [one for one in rows if (one["epoch"], one["window"]) == (row["epoch"], row["window"])]
        row["clock_ps"] = min(int(other["next_ps"]) for other in window) + int(row["bound_ps"]) + 1

    assert "ahead of unfinished work" in doctored(traced, tmp_path, "windows.csv.zst", hurry)


def test_a_summary_that_claims_more_time(sampled, tmp_path):
    copy = shutil.copytree(sampled.path, tmp_path / "copy")
    summary = sampled.summary
    summary["virtual_ns"] += 1
    (copy / "summary.json").write_text(json.dumps(summary))
    assert "but the summary claims" in slowlight("verify", copy, status=1).stdout


@pytest.mark.parametrize("damage, complaint", [
    (lambda path: shutil.rmtree(path.parent), "carried.csv is missing"),
    (lambda path: path.unlink(), "completions.csv is missing"),
    (lambda path: path.write_bytes(path.read_bytes()[:-3]), "completions.csv.*bytes, not"),
    (lambda path: path.write_bytes(path.read_bytes()[::-1]), "completions.csv has been changed")])
def test_a_damaged_file_of_a_host(sampled, tmp_path, damage, complaint):
    copy = shutil.copytree(sampled.path, tmp_path / "copy")
    damage(copy / "hosts/h3/completions.csv")
    report = slowlight("verify", copy, status=1).stdout
    assert re.search(f"hosts/h3/{complaint}", report)


@pytest.mark.parametrize("name", ["partitions.csv", "identity.json"])
@pytest.mark.parametrize("damage", [lambda path: path.unlink(),
                                    lambda path: path.write_bytes(path.read_bytes()[:-1]),
                                    lambda path: path.write_bytes(path.read_bytes().replace(b"1", b"2", 1))])
def test_damage_to_a_file_that_no_table_is_checked_against(sampled, tmp_path, name, damage):
    copy = shutil.copytree(sampled.path, tmp_path / "copy")
    listed = next(row for row in sampled.table("files.csv") if row["path"] == "partitions.csv")
    os.truncate(copy / "partitions.csv", int(listed["bytes"]))  # its last rows may come after the list
    damage(copy / name)
    assert re.search(f"Every file is whole +BROKEN: .*{name}", slowlight("verify", copy, status=1).stdout)
    is_kept = name == "partitions.csv" and (copy / name).exists()
    slowlight("resume", copy)
    slowlight("verify", copy)
    assert (copy / "partitions.csv.damaged").exists() == is_kept
    assert (copy / name).exists() == (name == "identity.json")


@pytest.mark.parametrize("is_listed", [True, False])
def test_a_log_of_the_partitions_that_cannot_be_read_is_set_aside(sampled, tmp_path, is_listed):
    copy = shutil.copytree(sampled.path, tmp_path / "copy")
    if not is_listed:
        (copy / "files.csv").unlink()
    subprocess.run(["strace", "-f", "-o", "/dev/null", "-P", copy / "partitions.csv", "-e",
                    "inject=read,pread64:error=EIO", SLOWLIGHT, "resume", copy], check=True)
    slowlight("verify", copy)
    assert (copy / "partitions.csv.damaged").exists()


def test_the_log_of_the_partitions_may_grow_after_the_end(sampled, tmp_path):
    copy = shutil.copytree(sampled.path, tmp_path / "copy")
    grown = (copy / "partitions.csv").read_text().splitlines(keepends=True)
    (copy / "partitions.csv").write_text("".join(grown + grown[-1:]))
    slowlight("verify", copy)
    slowlight("resume", copy)
    assert (copy / "partitions.csv").read_text() == "".join(grown + grown[-1:])


def test_rows_missing_from_the_end_of_a_table(sampled, tmp_path):
    assert "flows.csv has" in doctored(sampled, tmp_path / "flows", "flows.csv", list.pop)
    assert "summary counts" in doctored(sampled, tmp_path / "files", "files.csv", list.pop)


def test_a_folder_without_a_run_is_bad_input(tmp_path):
    assert "no summary.json" in slowlight("verify", tmp_path, status=2).stderr


def test_a_later_models_folder_is_refused_and_not_judged_by_todays_rules(sampled, tmp_path):
    copy = shutil.copytree(sampled.path, tmp_path / "copy")
    (copy / "summary.json").write_text(json.dumps(sampled.summary | {"model": sampled.summary["model"] + 1}))
    assert "made by a later Slowlight" in slowlight("verify", copy, status=2).stderr


@pytest.mark.parametrize("change, complaint", [
    (lambda row: row.replace(",queue_full,", ",queue_fool,"), "there is no reason"),
    (lambda row: row.replace(",", ",x", 1), "there is no node"),
    (lambda row: row + row, "the drop is out of order, or listed twice")])
def test_a_wrong_drop_in_one_of_many_frames_is_named_by_its_line(sampled, tmp_path, change, complaint):
    copy = shutil.copytree(sampled.path, tmp_path / "copy")
    with zstandard.open(copy / "drops.csv.zst", "rt") as table:
        rows = table.readlines()
    assert len(rows) > 500
    for index in 1, 300, 304, len(rows) - 1:
        changed = rows[:index] + [change(rows[index])] + rows[index + 1:]
        frames = ["".join(changed[at:at + 5]).encode() for at in range(0, len(rows), 5)]
        (copy / "drops.csv.zst").write_bytes(b"".join(map(zstandard.compress, frames)))
        line = index + changed[index].count("\n")
        assert f"drops.csv.zst:{line}: {complaint}" in slowlight("verify", copy, status=1).stdout
