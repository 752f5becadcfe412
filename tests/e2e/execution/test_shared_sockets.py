"""A TCP write keeps other writers out while it works, and no longer."""
from harness import experiment, program

from .test_fair_costs import COUNTED
from .test_skipped_polling import build

CONNECT = """struct sockaddr_in address = {AF_INET, htons(5000), {inet_addr("198.18.0.2")}};
    stream = socket(AF_INET, SOCK_STREAM, 0);
    if (getenv("ANSWER_MIB")) {
      if (bind(stream, &address, sizeof address) || listen(stream, 1)) return 1;
      stream = accept(stream, 0, 0);
      for (int left = atoi(getenv("ANSWER_MIB")); left > 0; --left) write(stream, data, sizeof data);
      while (read(stream, data, sizeof data) > 0);
      return 0; }
    setsockopt(stream, SOL_SOCKET, SO_SNDBUFFORCE, &(int){1 << 26}, 4);
    usleep(1000);
    if (connect(stream, &address, sizeof address)) return 1;"""


def run_sender(lab, body, functions="", answer_mib=0, **host):
    build(lab, CONNECT + body, functions="#include <stdlib.h>\nint stream; char data[1 << 20];" + functions)
    return lab.run(experiment(program(0, "./poll"), program(1, "./poll", env={"ANSWER_MIB": str(answer_mib)}),
                              host={"overrides": [COUNTED | host | {"hosts": 0}]})).text(0)


def ns_of_four_writers(lab, writes_each, size, **host):
    return int(run_sender(lab, """pthread_t threads[4]; start = ns(CLOCK_MONOTONIC);
        for (int i = 0; i < 4; ++i) pthread_create(threads + i, 0, work, 0);
        for (int i = 0; i < 4; ++i) pthread_join(threads[i], 0);
        printf("%ld", ns(CLOCK_MONOTONIC) - start);""", f"""static void* work(void* unused) {{
          for (int i = 0; i < {writes_each}; ++i) if (write(stream, data, {size}) != {size}) exit(1);
          return 0; }}""", cores=5, **host))


def test_small_writes_of_several_cores_follow_one_another(lab):
    assert 1 < ns_of_four_writers(lab, 250, 1000) / (1000 * (1500 + 65)) < 1.05


def test_a_process_that_is_stopped_amid_a_write_leaves_the_socket_to_others(lab):
    assert run_sender(lab, """const int child = fork();
        if (!child) return write(stream, data, sizeof data) < 0 || pause();
        usleep(20);
        kill(child, SIGSTOP);
        printf("%ld", send(stream, "x", 1, MSG_DONTWAIT));
        kill(child, SIGKILL);""") == "1"
