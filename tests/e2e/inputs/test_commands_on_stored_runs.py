"""What other commands than `run` make of a folder's stored inputs."""
import json
import shutil
import subprocess

from harness import GUESTS, Output, experiment, program, slowlight, wait_until
from projects import OFTEN, ONE, interrupt, project, run

FLOW = "src,dst,bytes,start_ns\n0,1,{},100000\n"


def test_plan_goes_by_them(lab):
    file = project(lab.path, 'cat word; exec "$@"', GUESTS / "transport", "{index}", "{flows}",
                   files={"exp/flows.csv": FLOW.format(2_000_000), "exp/word": ""},
                   traffic={"file": "flows.csv"})
    stored = run(file, lab.path / "out", "--set", "programs.0.hosts=all").path / "experiment.yaml"

    def planned():
        return json.loads(slowlight("plan", stored, "--threads", 1, "--json").stdout)["virtual_ns"]
    first = planned()
    (file.parent / "flows.csv").write_text(FLOW.format(2_000_000_000))
    assert planned() == first
    shutil.rmtree(file.parent)
    assert planned() == first


BUILD = """
for at in . ../new; do
  cc -DAT=\\"$at\\" -shared -fPIC v.c -o $at/libv.so.1.0 -Wl,-soname,libv.so.1
  ln -s libv.so.1.0 $at/libv.so.1
done
cc m.c -o m libv.so.1 -Wl,-rpath,'$ORIGIN'
"""


def test_replay_replaces_a_library_by_the_name_of_its_link(lab):
    file = project(lab.path, "", programs=[program(0, "./m")], files={
        "exp/v.c": "const char* at(void) { return AT; }", "new/libother.so": "",
        "exp/m.c": "#include <stdio.h>\nconst char* at(void);\nint main(void) { puts(at()); }"})
    subprocess.run(BUILD, shell=True, cwd=file.parent, check=True)
    replay = "replay", run(file, lab.path / "out").path, "--host", 0, *ONE, "--program"
    assert slowlight(*replay, lab.path / "new/libv.so.1").stdout == "../new\n"
    assert "no library named libother.so" in slowlight(*replay, lab.path / "new/libother.so", status=2).stderr


def test_a_stopped_runs_identity_has_what_was_read_by_its_end(lab):
    script = "i=0; while read -r name <in/$i; do echo $name; i=$((i + 1)); sleep 0.00001; done; sleep 100"
    file = project(lab.path, script, files={f"exp/in/{i}": f"in/{i}\n" for i in range(2000)}, dilation=100)
    for name in "abc":
        output = Output(lab.path / name)
        process = lab.spawn("run", file, "-o", output.path, *ONE, *OFTEN)
        wait_until(lambda: output.text(0))
        interrupt(process, output.path)
        read = json.loads((output.path / "identity.json").read_text())["read"]
        opened = sum(question.startswith("content /experiment/in/") for question in read)
        assert opened - len(output.text(0).split()) in (0, 1)  # the end may fall between the two


def test_replay_replaces_the_namesake_that_lies_in_a_like_folder(lab):
    programs = [program(0, "sh", "client/main.sh"), program(1, "sh", "server/main.sh")]
    file = project(lab.path, "", programs=programs,
                   files={"exp/client/main.sh": "echo client", "exp/server/main.sh": "echo server",
                          "new/server/main.sh": "echo new", "new/main.sh": "echo new"})
    replay = "replay", run(file, lab.path / "out").path, "--host", 1, *ONE, "--program"
    assert slowlight(*replay, lab.path / "new/server/main.sh").stdout == "new\n"
    assert "used both" in slowlight(*replay, lab.path / "new/main.sh", status=2).stderr


def test_replay_replaces_no_other_file_with_the_same_bytes(lab):
    file = project(lab.path, "sh a.sh; sh b.sh",
                   files={"exp/a.sh": "echo old", "exp/b.sh": "echo old", "new/b.sh": "echo new"})
    replay = "replay", run(file, lab.path / "out").path, "--host", 0, *ONE, "--program"
    assert slowlight(*replay, lab.path / "new/b.sh").stdout == "old\nnew\n"


def test_a_recording_that_is_cut_tells_its_programs_what_the_run_did(lab):
    """Some hints follow `stop`."""
    script = "env | sort; cat $SLOWLIGHT_DETOURS </dev/null"
    output = lab.run(experiment(program("all", "sh", "-c", f"{script}; sleep 1", "{flows}"), stop="5ms",
                                traffic={"sizes": "1kB", "load": 0.001, "duration": "4ms"},
                                measure={"goodput": "all", "to": "3333us"}))
    slowlight("replay", output.path, "--host", 0, "--until", "2ms", *ONE)
    recording, = output.path.glob("replay/recording-*")
    assert Output(recording).text(1) == output.text(1) != ""
