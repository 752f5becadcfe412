"""A user's kernel code: building it, setting it up, and what happens when it breaks."""
import json
import os
import re
import shutil

import pytest

from harness import ROOT, program, slowlight
from linux_hosts import congestion, linux, on_linux, shell, write_module
from programs.test_replay import debug, replay

GREETS = """
    static int number = 1;
    module_param(number, int, 0444);
    static int __init begin(void) { pr_info("WORD %d\\n", number); return 0; }
    module_init(begin);"""

# Does its deed when the parameter is written.
BREAKS = """
    #include <linux/delay.h>
    static noinline void do_the_deed(void) { DEED; barrier(); }
    static int set_it(const char *text, const struct kernel_param *unused) { do_the_deed(); return 0; }
    module_param_call(now, set_it, NULL, NULL, 0200);"""

IDLE = program(0, "true")


def test_an_edited_module_is_built_again_and_a_stored_run_needs_no_source(lab):
    runs = []
    for word in "first", "second":
        host = linux(modules=[write_module(lab, "greets", GREETS.replace("WORD", word))],
                     parameters={"greets": {"number": 7}})
        runs.append(lab.run(on_linux(IDLE, host=host)))
        assert f"] {word} 7\n" in runs[-1].text(3, "dmesg")
    assert runs[0].summary["identity"] != runs[1].summary["identity"]
    assert sorted(path.name for path in (lab.inputs / "greets").iterdir()) == ["Kbuild", "greets.c"]

    shutil.rmtree(lab.inputs / "greets")
    bare = {"PATH": "/nowhere", "HOME": "/nowhere"}
    slowlight("run", runs[0].path / "experiment.yaml", "-o", lab.path / "again", "--set", "seed=1", env=bare)
    again = json.loads((lab.path / "again/summary.json").read_text())
    assert [again[key] for key in ("digest", "identity")] == [runs[0].digest, runs[0].summary["identity"]]


def test_a_run_is_the_same_wherever_its_module_lies(lab):
    write_module(lab, "greets", GREETS)
    shutil.copytree(lab.inputs / "greets", lab.inputs / "other/place")
    first, second = (lab.run(on_linux(IDLE, host=linux(modules=[name])))
                     for name in ("./greets", "other/place"))
    assert (first.digest, first.summary["identity"]) == (second.digest, second.summary["identity"])


def test_homas_settings_follow_the_link_unless_the_user_gives_them(lab):
    module = write_module(lab, "lookalike", """
        #include <net/net_namespace.h>
        static int values[2];
        #define ENTRY(name, i) {.procname = name, .data = values + i, .maxlen = 4, .mode = 0644, \\
                                .proc_handler = proc_dointvec}
        static struct ctl_table table[] = {ENTRY("link_mbps", 0), ENTRY("resend_ticks", 1)};
        static int __init begin(void) { return !register_net_sysctl(&init_net, "net/homa", table); }
        module_init(begin);""")
    host = linux(modules=[module], sysctl={"net.homa.resend_ticks": 77})
    reader = shell(0, "cd /proc/sys/net/homa; cat link_mbps resend_ticks")
    assert lab.run(on_linux(reader, host=host)).text(0, "stdout").split() == ["100000", "77"]
    assert lab.run(on_linux(reader, host={**host, "nics": 4})).text(0, "stdout").split() == ["400000", "77"]

    links = [{"between": [0, "s"], "rate": "25Gbps"}, {"between": [1, "s"], "rate": "400Gbps"}, [2, "s"]]
    mixed = lab.run(on_linux({**reader, "hosts": "all"}, host=linux(modules=[module]),
                             topology={"graph": {"hosts": 3, "switches": ["s"], "links": links}}))
    assert [mixed.text(host).split() for host in range(3)] == [["25000", "10"], ["400000", "5"],
                                                               ["100000", "5"]]


def test_a_compile_error_names_the_users_file(lab):
    module = write_module(lab, "wrong", "int broken(void) { return missing; }")
    said = lab.run(on_linux(IDLE, host=linux(modules=[module])), status=2).process.stderr
    assert re.search(rf"{lab.inputs}/wrong/wrong.c:3:\d+: error: .*missing", said)


def test_a_missing_tool_is_named_with_its_remedy(lab):
    (lab.path / "bin").mkdir()
    for tool in "env", "sh", "make", "gcc", "objcopy":
        (lab.path / "bin" / tool).symlink_to(shutil.which(tool))
    output = lab.run(on_linux(IDLE), status=2, env={**os.environ, "PATH": str(lab.path / "bin")})
    assert re.search(r"needs flex.*\n.*apt-get install .*flex", output.process.stderr)
    remedy = re.search(r"sudo apt-get install .*", output.process.stderr)[0]
    assert remedy in (ROOT / "docs/linux.md").read_text().splitlines()
    # Linux's build tools include the C library's headers, which Debian's gcc only recommends.
    assert "libc6-dev" in remedy.split()


@pytest.mark.parametrize("deed, reason", [
    ("*(volatile int *)8 = 1", "kernel oops: bad access to address 0x8"),
    ("void (*volatile nothing)(void) = NULL; nothing()", "kernel oops: bad access to address 0x0"),
    ("BUG()", "kernel panic: BUG"),
    ('panic("gave up")', "kernel panic: gave up"),
    ("for (;;) cpu_relax()", "soft lockup"),
    ("local_irq_disable(); for (;;) cpu_relax()", "soft lockup"),
    ("volatile char large[24000]; large[0] = 1", "stack overflow"),
    ("for (;;) barrier()", "The loop is in its kernel")])
def test_a_broken_kernel_fails_the_run_with_a_backtrace(lab, deed, reason):
    host = {**linux(modules=[write_module(lab, "breaks", BREAKS.replace("DEED", deed))]), "watchdog": "2s"}
    trigger = shell(5, "echo 1 >/sys/module/breaks/parameters/now", start="3ms")
    output = lab.run(on_linux(trigger, host=host), status=1)
    assert output.summary["reason"].startswith("h5") and reason in output.summary["reason"]
    report = (output.path / "crash/report.txt").read_text()
    assert re.search(r"virtual_ns: 2?3\d{6}\n", report)
    assert re.search(r"do_the_deed\S*\+0x\w+/0x\w+ \[breaks\]\n(.*\n)*.* param_attr_store\+", report)
    assert reason in next(output.path.glob("crash/**/dmesg")).read_text()


def test_gdb_stops_and_steps_in_a_module_without_changing_the_run(lab):
    shutil.copytree(ROOT / "examples/kernel-module/gentle", lab.inputs / "gentle")
    client = program(0, "iperf3", "-c", "h7", "-n", "1M", start="1ms")
    output = lab.run(on_linux(program(7, "iperf3", "-s", "-1"), client,
                              host=congestion("gentle", modules=["./gentle"])))
    text = debug(output, "break gentle_acked if sample->pkts_acked > 2", "continue", "backtrace",
                 "next", "next", "print target_us", "finish", "delete", "break tcp_close", "continue",
                 "delete", "continue")
    assert re.search(r'"kernel" hit Breakpoint 1, gentle_acked \(sk=', text), text
    assert re.search(r"#1 .* in tcp_ack .*\n(.*\n)*#\d+ .* in net_rx_action", text), text
    assert "$1 = 12" in text and re.search(r"Breakpoint 2, .*tcp_close", text), text
    assert "sends are as recorded" in text


def test_gdb_stops_at_an_oops(lab):
    host = linux(modules=[write_module(lab, "breaks", BREAKS.replace("DEED", "*(volatile int *)8 = 1"))])
    output = lab.run(on_linux(shell(0, "echo 1 >/sys/module/breaks/parameters/now"), host=host), status=1)
    text = replay(output, "--gdb", input="continue\nbacktrace\n").stdout
    assert re.search(r"SIGSEGV.*#0 .*do_the_deed .*breaks.c:5.* in vfs_write", text, re.S), text


def test_a_delay_in_the_kernel_takes_virtual_time(lab):
    host = linux(modules=[write_module(lab, "breaks", BREAKS.replace("DEED", "mdelay(30)"))])
    output = lab.run(on_linux(shell(0, "echo 1 >/sys/module/breaks/parameters/now; date +%N"), host=host))
    assert 30_000_000 < int(output.text(0)) < 30_100_000


def printed_by(lab, body, ahead="", **options):
    """Runs a module's init function."""
    code = f"{ahead}\nstatic int __init begin(void) {{ {body}; return 0; }}\nmodule_init(begin);"
    host = linux(modules=[write_module(lab, "mine", code)])
    output = lab.run(on_linux(program(0, "sleep", "0.1"), host=host), **options)
    return re.findall(r"said (.*)", output.text(0, "dmesg")) or output.process.stderr


def test_a_module_that_chooses_by_the_architecture_learns_its_clocks_rate(lab):
    ahead = """#include <linux/delay.h>
        #if defined(CONFIG_X86) && defined(CONFIG_X86_64)
        #include <asm/tsc.h>
        #define CYCLES rdtsc()
        #define KHZ tsc_khz
        #else
        #define CYCLES get_cycles()
        #define KHZ 1000000
        #endif"""
    body = r'u64 began = CYCLES; udelay(700); pr_info("said %llu\n", (CYCLES - began) * 1000 / KHZ)'
    assert printed_by(lab, body, ahead) == ["700"]


def test_a_module_cannot_see_the_real_machine(lab):
    body = r"""u32 low, high, leaf = 1; u64 random;
        asm volatile("cpuid" : "+a"(leaf) : : "rbx", "rcx", "rdx");
        asm volatile("rdtscp" : "=a"(low), "=d"(high) : : "rcx");
        asm volatile("rdrand %0" : "=r"(random));
        pr_info("said %d %d %u\n", ((u64)high << 32 | low) == get_cycles(),
                __builtin_ia32_rdtsc() == get_cycles(), leaf);
        pr_info("said %llu\n", random)"""
    said = printed_by(lab, body)
    assert said[0] == "1 1 0" and said[1] != "0" and said == printed_by(lab, body)
    assert "has the instruction rdtsc" in printed_by(lab, 'asm(".byte 0x0f, 0x31")', status=2)


def test_a_kernels_stack_holds_nothing_of_its_hosts(lab):
    body = r"""volatile unsigned long unset, *below = __builtin_frame_address(0);
        int foreign = 0;
        pr_info("a call of the host\n");
        for (int i = 0; i < 500; i++)
            foreign += below[-i] >> 44 == 7;  // the runtime's addresses
        pr_info("said %lu %d\n", unset, foreign)"""
    assert printed_by(lab, body, '#pragma GCC diagnostic ignored "-Wuninitialized"') == ["0 0"]


def test_large_allocations_work_and_come_back(lab):
    body = r"""for (int i = 0; i < 10; i++) {
            char *small = kvmalloc(100, GFP_KERNEL), *table = vzalloc(300 << 20), *large;
            if (!table || table[200 << 20]++) return -ENOMEM;
            strcpy(small, "kept");
            large = kvrealloc(kvrealloc(small, 9 << 20, GFP_KERNEL), 30 << 20, GFP_KERNEL);
            pr_info("said %s\n", large);
            vfree(table), kvfree(large);
        }"""
    assert printed_by(lab, body, "#include <linux/slab.h>\n#include <linux/vmalloc.h>") == ["kept"] * 10


def test_memory_for_mapping_is_given_as_zeros(lab):
    body = r"""pr_info("said %d %d\n", *(int *)vmalloc_user(9 << 20), *(int *)vmalloc_32_user(4));"""
    assert printed_by(lab, body, "#include <linux/vmalloc.h>") == ["0 0"]


def test_time_passes_for_a_softirq_that_waits_for_the_clock(lab):
    ahead = r"""static void fire(struct timer_list *unused) {
            for (u64 end = ktime_get_ns() + 5000; ktime_get_ns() < end;) cpu_relax();
            pr_info("said waited\n");
        }
        static DEFINE_TIMER(timer, fire);"""
    assert printed_by(lab, "mod_timer(&timer, jiffies + 1005)", ahead) == ["waited"]


@pytest.mark.parametrize("host, words", [
    (linux({"net.ipv4.tcp_nonsense": 1}), "has no /proc/sys/net/ipv4/tcp_nonsense"),
    (linux({"net.ipv4.tcp_congestion_control": "gentle"}), 'refused "gentle"'),
    (linux({"net.ipv4.tcp_ecn": 999}), 'refused "999"'),
    (linux(qdisc="nonsense"), 'refused "nonsense"')])
def test_a_setting_that_the_kernel_refuses_fails_the_run(lab, host, words):
    assert words in lab.run(on_linux(IDLE, host=host), status=1).summary["reason"]


@pytest.mark.parametrize("host, words", [
    (linux(modules=["tcp_nonsense"]), "names tcp_nonsense, which this kernel does not have"),
    (linux(modules=["."]), "no Kbuild file or Makefile"),
    (linux(config={"NONSENSE": "y"}), "sets CONFIG_NONSENSE to y, which Linux did not take"),
    (linux(source="."), "is not Linux's source"),
    (linux(parameters={"tcp_cubic": {"hystar": 0}}), "sets hystar, which the module tcp_cubic does not have"),
    (linux(parameters={"sctp": {"no_checksums": 1}}), "Add it to host.linux.modules")])
def test_a_kernel_that_cannot_be_made_is_refused(lab, host, words):
    assert words in lab.run(on_linux(IDLE, host=host), status=2).process.stderr


def test_a_module_that_is_built_in_takes_its_name_and_parameters(lab):
    host = linux(modules=["tcp_bbr"], parameters={"tcp_cubic": {"hystart": 0}})
    output = lab.run(on_linux(shell(0, "cat /sys/module/tcp_cubic/parameters/hystart"), host=host))
    assert output.text(0) == "0\n"


TAPS = """
    #include <linux/netdevice.h>
    const char *payload;
    static noinline void sees_payload(void) { barrier(); }
    static int look(struct sk_buff *skb, struct net_device *to, struct packet_type *type,
                    struct net_device *from)
    {
        if (skb->pkt_type == PACKET_OUTGOING && skb_shinfo(skb)->nr_frags) {
            payload = skb_frag_address(skb_shinfo(skb)->frags);
            sees_payload();
        }
        consume_skb(skb);
        return 0;
    }
    static struct packet_type all = {.type = htons(ETH_P_ALL), .func = look};
    static int __init begin(void) { dev_add_pack(&all); return 0; }
    module_init(begin);"""


def test_gdb_reads_the_payload_that_a_module_is_sending(lab):
    (lab.inputs / "bytes").write_text("x" * 2_000_000)
    client = program(0, "socat", "-u", "-b", 65536, "./bytes", "TCP:h7:9", start="1ms")
    output = lab.run(on_linux(program(7, "socat", "-u", "TCP-LISTEN:9", "/dev/null"), client,
                              host=linux(modules=[write_module(lab, "taps", TAPS)])))
    text = debug(output, "break sees_payload", *["continue", "print *payload"] * 10, "delete", "continue")
    assert text.count("= 120 'x'") == 10 and "sends are as recorded" in text, text
