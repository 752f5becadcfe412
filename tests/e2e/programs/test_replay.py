"""`slowlight replay`: a bug on one host at 37 ms of a run on several workers is found by running it alone."""
import re
import subprocess

from execution.test_skipped_polling import build as build_poll
from harness import TEST_GUESTS, ROOT, experiment, flow_experiment, program, slowlight

RERUN = "Running the experiment again"


def build(path, *flags):
    subprocess.run(["cc", "-g", *flags, "-o", path, ROOT / "tests/guests/echo_bug.c"], check=True)
    return path


def run_echo(lab, fatal=-1, **settings):
    build(lab.inputs / "echo")
    return lab.run(experiment(program(0, "./echo", "serve", fatal), program(7, "./echo", "ask"), **settings),
                   "--local", 3, "--epoch", "20ms", status=0 if fatal < 0 else 1)


def replay(output, *options, host=0, **keywords):
    return slowlight("replay", output.path, "--host", host, "--threads", 2, *options, **keywords)


def debug(output, *commands, options=()):
    done = replay(output, "--gdb", *options, input="\n".join(commands) + "\n")
    return done.stdout + done.stderr


def test_a_loaded_host_does_the_same_alone_after_one_rerun(lab):
    output = lab.run(flow_experiment(), "--local", 3)
    first = replay(output, host=5)
    assert RERUN in first.stderr
    assert int(re.findall(r"all (\d+) sends are as recorded", first.stderr)[0]) > 100
    assert (output.path / "replay/hosts/h5/completions.csv").read_text() == output.text(5, "completions.csv")
    assert RERUN not in replay(output, host=5).stderr


def test_recording_in_the_run_needs_no_rerun_and_keeps_the_digest(lab):
    output = run_echo(lab, trace={"arrivals": 0})
    assert output.digest == run_echo(lab).digest
    (lab.inputs / "echo").unlink()
    done = replay(output)
    assert RERUN not in done.stderr
    assert done.stdout == output.text(0)


def test_strace_shows_calls_and_arrivals_in_virtual_time(lab):
    done = replay(run_echo(lab), "--strace", "--until", "37.5ms")
    assert done.stdout.splitlines()[-1] == "answered 37"
    assert re.search(r"^0\.0371120\d\d <<< packet 37 of h7, 32 bytes.*\n"
                     r'0\.0371120\d\d \[\d+\.\d+\] <... recvfrom resumed> = 4 "%\\x00\\x00\\x00" 198.18.0.8:',
                     done.stderr, re.MULTILINE), done.stderr[-2000:]
    assert "all 38 sends are as recorded" in done.stderr


def test_strace_does_not_change_how_polling_backs_off(lab):
    output = run_echo(lab)
    assert replay(output, "--strace", host=7).stdout == output.text(7)


def test_a_crash_leaves_a_backtrace_and_happens_again(lab):
    output = run_echo(lab, fatal=37)
    kept = "".join(path.read_text() for path in (output.path / "crash").glob("*.txt"))
    for text in kept, replay(output, status=1).stderr:
        assert "SIGSEGV" in text
        assert re.search(r"#0 .* answer\+0x\w+ at .*echo_bug.c:\d+\n#1 .* serve\+", text), text


def test_gdb_stops_at_the_crash(lab):
    text = debug(run_echo(lab, fatal=37), "continue", "backtrace", "monitor time", "info threads")
    assert "SIGSEGV" in text
    assert "answer (request=37)" in text
    assert "0.0371120" in text
    assert len(re.findall(r'\d +Thread \d+ "echo"', text)) == 2


def test_breakpoints_and_steps_do_not_change_the_run(lab):
    text = debug(run_echo(lab), "monitor break 20ms", "continue", "break answer if request == 37", "continue",
                 "finish", "next", "print reply", "stepi 300", "delete", "continue")
    assert "Value returned is $1 = 37" in text
    assert "$2 = 37" in text
    assert "exited normally" in text
    assert "all 50 sends are as recorded" in text


def test_a_breakpoint_in_a_polling_loop_is_met_only_by_its_real_turns(lab):
    output = lab.run(experiment(program(0, TEST_GUESTS / "virtual_time", "spin"),
                                host={"poll_backoff": 128}))
    turns = int(output.text(0).split()[-1])
    text = debug(output, "break main", "continue", "break clock_gettime", "ignore 2 9999", "continue",
                 "info breakpoints")
    assert output.text(0) in text
    assert f"already hit {turns + 2} times" in text


def test_a_rebuilt_program_is_told_its_first_different_send(lab):
    output = run_echo(lab)
    done = replay(output, "--program", build(lab.path / "rebuilt", "-DALTERED_REQUEST=37"), status=1)
    assert re.search(r"first send that differs is packet 37:\n"
                     r"  recorded: at 0.037\d+ s, 32 bytes to h7; from byte 28: 25 00 00 00\n"
                     r"  replayed: at 0.037\d+ s, 32 bytes to h7; from byte 28: 26 00 00 00\n", done.stderr)


def test_bad_input_is_named(lab):
    output = run_echo(lab)
    assert "Its hosts are 0 to 7" in replay(output, host=8, status=2).stderr
    assert "37ms" in replay(output, "--until", "37", status=2).stderr
    assert "is no file" in replay(output, "--program", "missing", status=2).stderr
    assert "holds other files" in replay(output, "-o", lab.inputs, status=2).stderr
    assert "holds no run" in slowlight("replay", lab.inputs, "--host", 0, status=2).stderr


def test_gdb_sees_each_hit_of_two_threads_on_counted_cores(lab):
    build_poll(lab, """pthread_t other;
        pthread_barrier_init(&gate, 0, 2), pthread_create(&other, 0, consumer, 0);
        pthread_barrier_wait(&gate);
        for (int i = 0; i < 20; ++i) produce(i);
        pthread_join(other, 0);""", "-g", """
        static pthread_barrier_t gate;
        static void produce(int item) {
          for (int k = 0; k < 2000 + item; ++k) table[0] += k; }
        static void consume(int item) {
          for (int k = 0; k < 2000 + item; ++k) table[32] += k; }
        static void* consumer(void* unused) {
          pthread_barrier_wait(&gate);
          for (int i = 0; i < 20; ++i) consume(i); }""")
    output = lab.run(experiment(program(0, "./poll"), host={"cpu": "counted", "cores": 2},
                                trace={"arrivals": 0}))
    said = debug(output, "break produce", "break consume", *["continue"] * 41)
    for function in "produce", "consume":
        assert re.findall(rf"hit Breakpoint ., {function} \(item=(\d+)", said) == [str(i) for i in range(20)]
    assert "sends are as recorded" in said
