"""A worker's disk that is too full for the program, for a checkpoint, or for an epoch's records."""
from stage import EXPERIMENT, TIMEOUT


def test_a_worker_with_no_room_for_the_program_is_named(stage):
    stage.small_disk(stage.disk(0), 0.2)
    stage.boot(0)
    stage._coordinate(1, "run", *EXPERIMENT, "-o", stage.output, *TIMEOUT)
    assert stage.running["head"].wait(60) != 0 and "No space left on device" in stage.log()
