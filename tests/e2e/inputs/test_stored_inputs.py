"""An output folder runs from what it stored, under any --set."""
import shutil

import pytest
import yaml

from harness import Output, experiment, fat_tree, program, slowlight
from linux_hosts import linux, on_linux, write_module
from projects import OFTEN, ONE, interrupt, project, put, run
from linux.test_linux_modules import GREETS, IDLE

FLOWS = "src,dst,bytes,start_ns\n0,1,{0},0\n0,1,{0},1000000000\n"


def again(lab, first, *options, status=0):
    lab.runs += 1
    return run(first.path / "experiment.yaml", lab.path / f"again{lab.runs}", *options, status=status)


def sizes(output):
    return {row["bytes"] for row in output.table("flows.csv")}


def flow_project(lab):
    settings = experiment(program("all", "transport", "{index}", "{flows}"), topology=fat_tree(1, 1, 2),
                          traffic={"file": "flows"}, dilation=2)
    put(lab.inputs, {"e.yaml": yaml.safe_dump(settings), "flows": FLOWS.format(1000)})
    return lab.inputs / "e.yaml"


def test_another_argument_gets_the_stored_listings_and_misses(lab):
    file = project(lab.path, "cat ../traces/* ../shown/local; true", "{word}", vars={"word": 1},
                   show=["../traces", "../shown"], files={"traces/a": "stored", "shown/other": ""})
    first = run(file, lab.path / "first")
    put(lab.path, {"traces/b": " added", "shown/local": " added"})
    assert again(lab, first, "--set", "vars.word=2").text(0) == "stored"
    shutil.rmtree(lab.path / "traces")
    assert again(lab, first, "--set", "vars.word=2").text(0) == "stored"


def test_what_was_withheld_can_be_named_or_shown(lab):
    file = project(lab.path, "cat ../data/a; ls ../data; true", "{word}", vars={"word": 1},
                   files={"data/a": "text ", "data/b": ""})
    first = run(file, lab.path / "first", status=1)
    assert "looked for ../data/a" in first.summary["reason"]
    assert again(lab, first, "--set", "vars.word=../data/a").text(0) == "text a\nb\n"
    assert again(lab, first, "--set", "show=[../data]").text(0) == "text a\nb\n"


@pytest.mark.parametrize("command", ["cat ../traces/$1/file", "ls ../traces/$1"])
def test_what_was_never_stored_is_said_to_be_todays_or_is_refused(lab, command):
    file = project(lab.path, f"{command}; true", "{word}", vars={"word": 1}, show=["../traces"],
                   files={"traces/1/file": "one", "traces/2/file": "two"})
    first = run(file, lab.path / "first")
    assert "warning" not in again(lab, first, "--set", "seed=2").process.stderr
    assert f"has no copy of {lab.path}/traces/2" in again(lab, first, "--set", "vars.word=2").process.stderr
    shutil.rmtree(lab.path / "traces")
    assert "traces/2 is not on this machine" in again(lab, first, "--set", "vars.word=2",
                                                      status=1).process.stderr


def test_a_rebuilt_folder_plays_its_stored_flows(lab):
    first, state = Output(lab.path / "first"), ("--state", lab.path / "state")
    interrupt(lab.spawn("run", flow_project(lab), "-o", first.path, *ONE, *OFTEN, *state, umask=0o022),
              first.path)
    shutil.rmtree(first.path)
    slowlight("resume", first.path, *ONE, *state)
    put(lab.inputs, {"flows": FLOWS.format(9000)})
    assert sizes(again(lab, first, "--set", "dilation=auto")) == {"1000"}


def test_a_folder_without_the_text_of_its_flows_takes_only_the_same_flows(lab):
    (lab.inputs / "flows").touch(0o600)  # so the run's record has no second copy
    first = run(flow_project(lab), lab.path / "first", "--set", "dilation=auto")
    (first.path / "committed/answers").unlink()
    put(lab.inputs, {"flows": FLOWS.format(1000)})
    assert sizes(again(lab, first, "--set", "seed=2")) == {"1000"}
    put(lab.inputs, {"flows": FLOWS.format(9000)})
    assert "flows may have changed" in again(lab, first, "--set", "seed=2", status=2).process.stderr


def test_another_parameter_or_module_keeps_the_stored_module(lab):
    def host(word):
        return linux(modules=[write_module(lab, "greets", GREETS.replace("WORD", word))],
                     parameters={"greets": {"number": 7}})

    first = lab.run(on_linux(IDLE, host=host("first")))
    host("second")
    assert "] first 7\n" in again(lab, first, "--set", "host.linux.modules=[./greets, sctp]").text(3, "dmesg")
    shutil.rmtree(lab.inputs / "greets")
    other = again(lab, first, "--set", "host.linux.parameters.greets.number=8")
    assert "] first 8\n" in other.text(3, "dmesg")
    assert "does not have" in again(lab, first, "--set", "host.linux.parameters.greets.numbr=8",
                                    status=2).process.stderr


@pytest.mark.parametrize("lost", ["run", "000000.manifest", "*.manifest", ""])
def test_a_folder_that_has_lost_some_of_its_record_is_refused(lab, lost):
    first = run(project(lab.path, "cat in; sleep 0.1", files={"exp/in": "old"}, dilation=1),
                lab.path / "first", *OFTEN)
    for path in first.path.glob(f"committed/{lost}"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    assert "its committed/ is" in again(lab, first, status=2).process.stderr


def test_a_link_to_a_folders_file_stands_for_the_folder(lab):
    first = run(project(lab.path, "cat in", files={"exp/in": "old"}), lab.path / "first")
    put(lab.path, {"exp/in": "new"})
    (lab.path / "figure.yaml").symlink_to(first.path / "experiment.yaml")
    assert run(lab.path / "figure.yaml", lab.path / "linked").text(0) == "old"


def test_control_characters_in_arguments_are_stored_as_they_are(lab):
    words = ["\r", "a\rb", "a\r\nb", "\t", "\x1b[0m", "\x7f"]
    first = run(project(lab.path, 'printf "%s," "$@"', *words), lab.path / "first")
    assert again(lab, first, "--set", "seed=1").host_files()["h0/stdout"] == ",".join([*words, ""]).encode()


def stored_without_originals(lab, script, *words, status=0, **settings):
    """The stored run read ../data/a, and ../data/b lay beside that."""
    file = project(lab.path / "p", script, *words, vars={"f": "a"}, files={"data/a": "A", "data/b": "B"},
                   **settings)
    first = run(file, lab.path / "first", status=status)
    shutil.rmtree(lab.path / "p")
    return first


@pytest.mark.parametrize("script, status", [("cat $1; true", 0), ("cat $1 ../data/b; true", 1)])
def test_a_file_that_only_the_new_argument_names_and_that_is_gone_is_refused(lab, script, status):
    first = stored_without_originals(lab, script, "../data/{f}", status=status)
    assert "data/b is not on this machine" in again(lab, first, "--set", "vars.f=b", status=2).process.stderr


def test_a_file_that_was_never_stored_is_missed_by_every_later_run(lab):
    first = stored_without_originals(lab, "cat ../data/$1; true", "{f}", show=["../data"])
    gone = "data/b is not on this machine"
    assert gone in again(lab, again(lab, first), "--set", "vars.f=b", status=1).process.stderr
    for _ in range(2):
        slowlight("sweep", first.path / "experiment.yaml", "--vary", "vars.f=b", "-o", lab.path / "s", *ONE,
                  status=1)
        assert gone in Output(lab.path / "s/vars.f=b").summary["reason"]
    aborted = again(lab, first, "--set", "vars.f=b", status=1)
    assert gone in slowlight("resume", aborted.path, *ONE, status=1).stderr


def test_a_link_or_an_entry_that_comes_from_this_machine_is_named(lab):
    file = project(lab.path, "cat data/1 data/2 data/$1; test -e data/$1.fast; true", "{f}", vars={"f": "x"},
                   files={"exp/data/1": "1", "exp/data/2": "2"})
    (lab.path / "exp/data/x").symlink_to("1")
    first = run(file, lab.path / "first")
    assert "warning" not in again(lab, first, "--set", "vars.f=y").process.stderr
    (lab.path / "exp/data/y").symlink_to("2")
    put(lab.path, {"exp/data/y.fast": ""})
    said = again(lab, first, "--set", "vars.f=y").process.stderr
    assert all(f"has no copy of {lab.path}/exp/data/{name}," in said for name in ("y", "y.fast"))


def test_a_resumed_run_names_what_it_takes_from_this_machine(lab):
    file = project(lab.path, "sleep 2; cat ../data/$1", "{f}", vars={"f": "a"}, show=["../data"],
                   files={"data/a": "A", "data/b": "B"})
    first = run(file, lab.path / "first")
    interrupt(lab.spawn("run", first.path / "experiment.yaml", "--set", "vars.f=b", "--set", "dilation=1",
                        "-o", lab.path / "out", *ONE, *OFTEN), lab.path / "out")
    resumed = slowlight("resume", lab.path / "out", *ONE).stderr
    assert f"has no copy of {lab.path}/data/b" in resumed + (lab.path / "process0.log").read_text()


def test_a_carriage_return_is_stored_in_the_name_of_a_variable(lab):
    first = run(project(lab.path, "", programs=[program(0, "env", env={"A\rB": 1})]), lab.path / "first")
    assert again(lab, first, "--set", "seed=2").text(0) == first.text(0)


def test_a_run_that_wrote_in_its_own_folders_keeps_its_identity(lab):
    file = project(lab.path, "for at in /run /var/tmp /dev/shm; do echo >$at/a; done")
    first = run(file, lab.path / "first")
    assert again(lab, first).summary["identity"] == first.summary["identity"]


def test_a_variant_that_is_laid_over_a_stored_file_is_not_passed_off_for_another(lab):
    file = project(lab.path, "echo $1", "{word}", vars={"word": 1}, variants={"a": {"vars": {"word": 2}}})
    first = run(file, lab.path / "first", "--set", "variant=a")
    assert again(lab, first, "--set", "variant=a").text(0) == "2\n"
    for change in "variant=null", "variants.a={seed: 2}", "variants.a.seed=2":
        assert "laid over it already" in again(lab, first, "--set", change, status=2).process.stderr
