"""Hosts whose stack is Linux's own. All tests share the user's cache, so the kernel is built once."""
import textwrap

from harness import experiment, program

PAIRS = [(first, second) for first in ("model", "linux") for second in ("model", "linux")]


def stacks(first, others):
    """The first is h0's."""
    return {"stack": others, "overrides": [{"hosts": 0, "stack": first}]}


def linux(sysctl=None, **settings):
    return {"stack": "linux", "linux": {"sysctl": sysctl or {}, **settings}}


def congestion(name, **settings):
    return linux({"net.ipv4.tcp_congestion_control": name, "net.ipv4.tcp_rto_min_us": 1000}, **settings)


def on_linux(*programs, host=None, **settings):
    return experiment(*programs, host=host or linux(), **settings)


def python(hosts, code, **settings):
    return program(hosts, "/usr/bin/python3", "-c", textwrap.dedent(code), **settings)


def shell(hosts, script, **settings):
    return program(hosts, "sh", "-ec", script, **settings)


def write_module(lab, name, code):
    folder = lab.inputs / name
    folder.mkdir(exist_ok=True)
    (folder / "Kbuild").write_text(f"obj-m := {name}.o\n")
    head = '#include <linux/module.h>\nMODULE_LICENSE("GPL");\n'
    (folder / f"{name}.c").write_text(head + textwrap.dedent(code))
    return f"./{name}"
