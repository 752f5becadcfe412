"""What threads and processes that share a host cost each other, and when they see each other's stores."""
import pytest

from differing_hosts import pair
from harness import experiment, program

from .test_any_placement import COUNTED, FOUR_THREADS, check_placements
from .test_drawn_threads import BY_STEPS, SHARED
from .test_skipped_polling import EVERY_ROUND, build


@pytest.mark.parametrize("atomic", ["__atomic_store_n(word, state, __ATOMIC_SEQ_CST)",
                                    "__atomic_fetch_add(word, step, __ATOMIC_SEQ_CST)"])
def test_an_atomic_instruction_costs_the_same_whether_it_changes_its_word_or_not(lab, atomic):
    build(lab, 'step = atoi(getenv("STEP"));' + FOUR_THREADS, functions=SHARED + f"""
        static long step, words[4][8];
        static void* work(void* index) {{
          long* word = words[(long)index];
          const long start = ns(CLOCK_MONOTONIC);
          for (long i = 0, state = 0; i < 20000; ++i, state += step) {atomic};
          return (void*)(ns(CLOCK_MONOTONIC) - start); }}""")
    output = lab.run(pair(*(program(step, "./poll", env={"STEP": str(step)}) for step in (0, 1)),
                          host={**COUNTED, "cores": 4}))
    unchanged, changed = ([int(word) for word in output.text(host).split()] for host in (0, 1))
    assert len(changed) == 4 and unchanged == pytest.approx(changed, rel=0.05)


def test_a_reader_that_mapped_an_input_before_it_was_written_sees_each_store_at_its_time(lab):
    (lab.inputs / "board").write_bytes(bytes(4096))
    build(lab, """if (fork() == 0) {
          usleep(100), mapped = mmap(0, 4096, PROT_WRITE, MAP_SHARED, open("board", 2), 0), usleep(100);
          for (int i = 0; i < 50; ++i) {
            for (int k = 0; k < 9000; ++k) ++own;
            *mapped = ns(CLOCK_MONOTONIC);
          }
          _exit(0);
        }
        mapped = mmap(0, 4096, PROT_READ, MAP_SHARED, open("board", 0), 0);
        for (long i = 0, seen = 0; i < 50; ++i) {
          while (*mapped == seen);
          seen = *mapped, wide += labs(ns(CLOCK_MONOTONIC) - seen);
        }
        printf("%ld", wide / 50);""", functions=SHARED)
    output = check_placements(lab, pair(program(0, "./poll"), host={**COUNTED, "cores": 2}))
    assert 20 <= int(output.text(0)) <= 30


def test_a_logged_line_lets_no_woken_thread_go_first_on_free_cores(lab):
    build(lab, """sem_init(&wakes, 0, 0), pthread_create(&(pthread_t){0}, 0, help, 0);
        const int logs = atoi(getenv("LOGS"));
        for (int i = 0; i < 40; ++i) {
          usleep(10), sem_post(&wakes);
          if (logs) write(2, "posted\\n", 7);
          order[next++] = 'm';
        }
        usleep(10), puts(order);""", functions=SHARED + """
        #include <semaphore.h>
        static sem_t wakes;
        static char order[99];
        static void* help(void* unused) { for (;;) sem_wait(&wakes), order[next++] = 'h'; }""")
    plain, logged = (lab.run(pair(program(0, "./poll", env={"LOGS": logs}), host={"cores": 2}))
                     for logs in "01")
    assert logged.text(0) == plain.text(0) and len(plain.text(0)) == 81


SEQUENCES = r"""
    #include <sys/rseq.h>
    static volatile long counts[8][8], aborts, began;
    // Adds one to its core's count, with so many rounds between the load and the store.
    static void add(long rounds) {
      struct rseq* area = (struct rseq*)((char*)__builtin_thread_pointer() + __rseq_offset);
      asm volatile(".pushsection .data; .balign 32; 3: .long 0, 0; .quad 1f, 2f - 1f, 4f; .popsection;"
                   "0: lea 3b(%%rip), %%rax; mov %%rax, 8(%0);"
                   "1: mov 4(%0), %%edx; shl $6, %%edx; mov (%1, %%rdx), %%rax; mov %2, %%rcx;"
                   "5: dec %%rcx; jnz 5b; inc %%rax; mov %%rax, (%1, %%rdx);"
                   "2: jmp 6f; .long 0x53053053; 4: lock incq %3; jmp 0b; 6:"
                   : : "r"(area), "r"(counts), "r"(rounds), "m"(aborts) : "rax", "rcx", "rdx", "memory");
    }"""


def test_a_store_in_a_restartable_sequence_is_seen_at_its_time(lab):
    build(lab, """pthread_create(&(pthread_t){0}, 0, work, 0);
        while (!(counts[0][0] | counts[1][0]));
        printf("%ld", ns(CLOCK_MONOTONIC) - began);""", functions=SEQUENCES + """
        static void* work(void* unused) { usleep(100), began = ns(CLOCK_MONOTONIC), add(200000); }""")
    output = lab.run(pair(program(0, "./poll"), host={**COUNTED, "cores": 2}))
    assert 54_000 <= int(output.text(0)) <= 54_100


@pytest.mark.parametrize("cores", [2, 3])
def test_restartable_sequences_lose_no_count_to_signals_or_to_threads_that_come(lab, cores):
    build(lab, "signal(SIGALRM, count), ualarm(7, 7);" + FOUR_THREADS + """ualarm(0, 0);
        printf("%ld %ld", counts[0][0] + counts[1][0] + counts[2][0] - memory.wide, aborts);""",
          functions=SEQUENCES + """
        static void count(int signal) { add(1), __atomic_fetch_add(&memory.wide, 1, __ATOMIC_SEQ_CST); }
        static void* work(void* index) {
          for (int i = 0; i < 200; ++i) add(1 + (i * 997 + (long)index * 311) % 4000), usleep(i % 3);
          return 0; }""")
    settings = pair(program(0, "./poll"), host={**COUNTED, "cores": cores})
    output = check_placements(lab, settings)
    total, aborts = (int(word) for word in output.text(0).split()[-2:])
    assert total == 800 and aborts > 0 and lab.run(settings, env=BY_STEPS).digest == output.digest


def test_a_child_knows_its_core_though_its_parent_moved_as_it_forked(lab):
    build(lab, """srand(getpid());
        for (int i = 0; i < 40; ++i) {
          if (fork()) continue;
          const volatile struct rseq* area = (void*)((char*)__builtin_thread_pointer() + __rseq_offset);
          const int before = area->cpu_id;
          syscall(SYS_getcpu, &wide, 0);
          if (wide != before && wide != area->cpu_id) write(1, "stale", 5);
          for (volatile int k = (rand() + i * 977) % 3000; k > 0; --k);
          _exit(0);
        }
        while (wait(0) > 0);""", functions=SHARED + "\n#include <sys/rseq.h>\n#include <sys/syscall.h>\n")
    output = lab.run(experiment(program("all", "./poll"), host={**COUNTED, "cores": 3}))
    assert not output.host_files()


@pytest.mark.parametrize("rest", ["_mm_pause()", "sched_yield()"])
def test_threads_that_spin_on_one_free_core_share_it_by_their_niceness(lab, rest):
    build(lab, """pthread_t threads[2];
        for (long i = 0; i < 2; ++i) pthread_create(threads + i, 0, work, (void*)i);
        usleep(2000), rang = 1;
        for (int i = 0; i < 2; ++i) pthread_join(threads[i], (void**)&wide), printf("%ld ", wide);""",
          functions=f"""static void* work(void* is_nice) {{
            for (nice(is_nice ? 10 : 0); !rang; ++own) {rest};
            return (void*)own; }}""")
    usual, nice = (int(word) for word in lab.run(pair(program(0, "./poll"))).text(0).split())
    assert usual / nice == pytest.approx(1024 / 110, rel=0.1)


@pytest.mark.parametrize("rest", ["sched_yield()", "_mm_pause()"])
def test_a_nicer_bystander_does_not_slow_the_handovers_of_others(lab, rest):
    build(lab, f"""pthread_create(&(pthread_t){{0}}, 0, stand_by, 0), usleep(100);
        pthread_create(&(pthread_t){{0}}, 0, answer, 0), start = ns(CLOCK_MONOTONIC);
        for (int i = 0; i < 2000; ++i) for (rang = 1; rang;) {rest};
        printf("%ld", (ns(CLOCK_MONOTONIC) - start) / 2000);""",
          functions=f"""#include <stdlib.h>
          static void* stand_by(void* unused) {{ for (nice(atoi(getenv("NICE")));;) {rest}; }}
          static void* answer(void* unused) {{ for (;; rang = 0) while (!rang) {rest}; }}""")
    output = lab.run(pair(*(program(host, "./poll", env={"NICE": str(19 * host)}) for host in (0, 1))))
    assert int(output.text(1)) < int(output.text(0)) == 30


def test_a_nice_poller_gets_its_turns_beside_calls_that_are_free(lab):
    build(lab, """pipe(there), pipe(back), pthread_create(&(pthread_t){0}, 0, echo, 0);
        pthread_create(&(pthread_t){0}, 0, answer, 0), usleep(100);
        int rounds = 0;
        for (rang = 1; rang && rounds < 100000; ++rounds) write(there[1], &wide, 1), read(back[0], &wide, 1);
        printf("%d", rounds);""",
          functions="""static int there[2], back[2];
          static void* echo(void* byte) { while (read(there[0], &byte, 1)) write(back[1], &byte, 1); }
          static void* answer(void* unused) { for (nice(19); !rang;) sched_yield(); rang = 0; }""")
    output = lab.run(pair(program(0, "./poll"), host={"call_cost": "0ns"}))
    assert int(output.text(0)) <= 2 * 1024 / 15


def test_no_negative_id_has_an_affinity(lab):
    build(lab, """sched_getaffinity(-1, 8, &wide), printf("%m; ");
        wide = 1, sched_setaffinity(-1, 8, &wide), printf("%m");""")
    assert lab.run(pair(program(0, "./poll"))).text(0) == "No such process; No such process"


@pytest.mark.parametrize("length", range(4))
def test_a_waiter_that_never_pauses_does_not_keep_step_with_a_locks_holder(lab, length):
    build(lab, """for (int phase = 0; phase < 8; ++phase) {
          pthread_t worker;
          rang = 0, pthread_create(&worker, 0, work, 0), usleep(5);
          for (volatile int i = 0; i < 200 + phase; ++i);
          start = ns(CLOCK_MONOTONIC), take(), rang = 1, spin = 0;
          printf("%ld ", ns(CLOCK_MONOTONIC) - start), pthread_join(worker, 0);
        }""", functions=SHARED + f"""
        static void take(void) {{ while (__atomic_exchange_n(&spin, 1, __ATOMIC_ACQUIRE)); }}
        static void* work(void* unused) {{
          for (int i = 0;;) {{
            take();
            if (rang || ++i == 50000) break;
            asm volatile(".rept {length + 3}; nop; .endr" : : : "memory");
            __atomic_store_n(&spin, 0, __ATOMIC_RELEASE);
          }}
          spin = 0; }}""")
    settings = pair(program(0, "./poll"), host={**COUNTED, "cores": 2})
    output = check_placements(lab, settings)
    assert max(map(int, output.text(0).split())) < 20_000
    assert lab.run(settings, env=BY_STEPS).digest == output.digest


def test_a_lock_that_stays_taken_beside_a_loop_that_is_skipped_gives_the_same_times(lab):
    build(lab, """pthread_t waiter;
        spin = 1, pthread_create(&waiter, 0, work, 0);
        for (start = ns(CLOCK_MONOTONIC); ns(CLOCK_MONOTONIC) < start + 100000;);
        spin = 0, pthread_join(waiter, (void**)&wide), printf("%ld", wide);""", functions=SHARED + """
        static void* work(void* unused) {
          long tries = 0;
          while (__atomic_exchange_n(&spin, 1, __ATOMIC_ACQUIRE)) ++tries;
          return (void*)tries; }""")
    settings = pair(program(0, "./poll"), host={**COUNTED, "cores": 2})
    assert lab.run(settings).text(0) == lab.run(settings, env=EVERY_ROUND).text(0) != ""
