import shutil

from harness import slowlight
from projects import ONE, project, run


def test_a_recording_that_failed_at_its_early_stop_serves_no_longer_replay(lab):
    script = "trap 'kill -SEGV $$' TERM; sleep 0.05 & wait; exit 3"
    output = run(project(lab.path, script), lab.path / "out", status=1)
    slowlight("replay", output.path, "--host", 0, "--until", "10ms", *ONE)
    assert "At 0.05" in slowlight("replay", output.path, "--host", 0, *ONE, status=1).stderr


def test_programs_in_a_cut_recording_get_no_signal(lab):
    file = project(lab.path, "trap 'cat bye' TERM; sleep 0.005 & wait", files={"exp/bye": "bye"})
    output = run(file, lab.path / "out")
    shutil.rmtree(file.parent)
    assert "Replayed to 0.002" in slowlight("replay", output.path, "--host", 0, "--until", "2ms", *ONE).stderr
