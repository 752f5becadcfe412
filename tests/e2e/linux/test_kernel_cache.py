"""The kernel and the modules that run are those that the user's files describe."""
import fcntl
import os
from pathlib import Path

import pytest
import yaml

from harness import PATIENCE_S, program, slowlight, wait_until
from linux_hosts import linux, on_linux, write_module

# Stands in for Linux's build, which takes minutes. It goes by dates in the same way.
MAKEFILE = """
allnoconfig: ; touch $(O)/.config
modules: ;
vmlinux: $(O)/vmlinux
$(O)/vmlinux: net/ipv4/tcp.c ; cat $^ >$@
"""


@pytest.mark.parametrize("is_linked", [False, True])
def test_a_source_file_counts_whatever_its_date(lab, is_linked):
    tree = lab.inputs / "linux"
    for folder in "arch", "net":
        (tree / folder).mkdir(parents=True)
    (tree / "Kconfig").touch()
    (tree / "Makefile").write_text(MAKEFILE)
    folder = lab.inputs / "elsewhere" if is_linked else tree / "net/ipv4"
    folder.mkdir()
    if is_linked:
        (tree / "net/ipv4").symlink_to(folder)
    settings = on_linux(program(0, "true"), host=linux(source="linux"))
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(settings))

    def build():
        return slowlight("kernel", lab.inputs / "e.yaml", env={**os.environ, "XDG_CACHE_HOME": str(lab.path)})

    for text, date in ("first", 2e8), ("older", 1e8), ("equal", 1e8):
        (folder / "tcp.c").write_text(text)
        os.utime(folder / "tcp.c", (date, date))
        assert Path(build().stdout.strip()).read_text() == text
    assert "Building" not in build().stderr
    assert (lab.path / "slowlight/kernel").stat().st_mode & 0o777 == 0o700, "it holds the user's sources"


def test_the_tools_of_a_killed_launch_keep_the_next_one_out(lab):
    tree, gate = lab.inputs / "linux", lab.path / "gate"
    for folder in "arch", "net/ipv4":
        (tree / folder).mkdir(parents=True)
    for file in tree / "Kconfig", tree / "net/ipv4/tcp.c", gate:
        file.touch()
    rule = f"@echo 1 >$@.rows; touch {lab.path}/begun; flock {gate} true; echo 2 >>$@.rows; cp $@.rows $@"
    (tree / "Makefile").write_text(MAKEFILE.replace("cat $^ >$@", rule))
    file = lab.inputs / "e.yaml"
    file.write_text(yaml.safe_dump(on_linux(program(0, "true"), host=linux(source="linux"))))
    env = {**os.environ, "XDG_CACHE_HOME": str(lab.path)}
    with open(gate) as closed:
        fcntl.flock(closed, fcntl.LOCK_EX)
        first = lab.spawn("kernel", file, env=env)
        wait_until((lab.path / "begun").exists)
        first.kill()
        first.wait(PATIENCE_S)
        with open(next(lab.path.glob("slowlight/*/builds/*/.lock"))) as lock, pytest.raises(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    assert Path(slowlight("kernel", file, env=env).stdout.strip()).read_text() == "1\n2\n"


@pytest.mark.parametrize("name, text, rule", [
    ("window.h", "#define WINDOW {}\n", "ccflags-y := -include {}"),
    ("window.mk", "ccflags-y := -DWINDOW={}\n", "include {}")])
def test_a_module_is_built_again_for_a_file_outside_its_folder(lab, name, text, rule):
    module = write_module(lab, "mine", """
        static int __init begin(void) { pr_info("window %d\\n", WINDOW); return 0; }
        module_init(begin);""")
    usual = "all:\n\tmake -C /lib/modules/$(shell uname -r)/build M=$(shell pwd)\n"
    (lab.inputs / "mine/Kbuild").write_text(f"obj-m := mine.o\n{rule.format(lab.inputs / name)}\n{usual}")
    settings = on_linux(program(0, "true"), host=linux(modules=[module]))
    for window in 10, 20:
        (lab.inputs / name).write_text(text.format(window))
        assert f"] window {window}\n" in lab.run(settings).text(0, "dmesg")
    if name.endswith(".h"):
        assert "Building" not in lab.run(settings).process.stderr


TELLS = """
    #ifndef WINDOW
    #define WINDOW 0
    #endif
    static int __init begin(void) { pr_info("window %d\\n", WINDOW); return 0; }
    module_init(begin);"""


@pytest.mark.parametrize("code, rule, name, text", [
    ("", "-include $(src)/../window.mk", "window.mk", "ccflags-y := -DWINDOW={}\n"),
    ("", "-include $(src)/.config", "mine/.config", "ccflags-y := -DWINDOW={}\n"),
    ('#include "../window.h"', "", "window.h", "#define WINDOW {}\n")])
def test_a_module_is_built_with_what_lies_around_it(lab, code, rule, name, text):
    module = write_module(lab, "mine", f"    {code}{TELLS}")
    (lab.inputs / "mine/Kbuild").write_text(f"obj-m := mine.o\n{rule}\n")
    settings = on_linux(program(0, "true"), host=linux(modules=[module]))
    for window in 10, 20:
        (lab.inputs / name).write_text(text.format(window))
        assert f"] window {window}\n" in lab.run(settings).text(0, "dmesg")


@pytest.mark.parametrize("rule, is_built_again", [("", False), ("subdir-y := tools", True)])
def test_a_makefile_in_an_inner_folder_counts_only_if_the_build_may_enter_it(lab, rule, is_built_again):
    module = write_module(lab, "mine", TELLS)
    (lab.inputs / "mine/Kbuild").write_text(f"obj-m := mine.o\nHELP := tools/help.py\n{rule}\n")
    (lab.inputs / "mine/tools").mkdir()
    (lab.inputs / "mine/tools/Makefile").write_text("-include $(src)/../../tools.mk\n")
    settings = on_linux(program(0, "true"), host=linux(modules=[module]))
    lab.run(settings)
    assert ("Building" in lab.run(settings).process.stderr) == is_built_again


@pytest.mark.parametrize("command", ["$(MAKE) -C $(@D)", "cd $(@D) && sh make.sh",
                                     "cd $(@D) && gcc make.c -o make && ./make"])
def test_a_header_that_an_inner_makefile_or_a_program_makes_is_made_again(lab, command):
    module = write_module(lab, "mine", f'    #include "made/window.h"{TELLS}')
    (lab.inputs / "mine/Kbuild").write_text(
        f"obj-m := mine.o\n$(obj)/mine.o: $(obj)/made/window.h\n$(obj)/made/window.h:\n\t{command}\n")
    (lab.inputs / "mine/made").mkdir()
    (lab.inputs / "mine/made/Makefile").write_text("window.h:\n\tcp ../../window.txt $@\n")
    (lab.inputs / "mine/made/make.sh").write_text("cp ../../window.txt window.h\n")
    (lab.inputs / "mine/made/make.c").write_text(
        '#include <stdlib.h>\nint main(void) { return system("cp ../../window.txt window.h"); }\n')
    settings = on_linux(program(0, "true"), host=linux(modules=[module]))
    for window in 10, 20:
        (lab.inputs / "window.txt").write_text(f"#define WINDOW {window}\n")
        assert f"] window {window}\n" in lab.run(settings).text(0, "dmesg")


def test_a_modules_build_writes_nothing_beside_its_folder(lab):
    module = write_module(lab, "mine", TELLS)
    (lab.inputs / "other.c").write_text("int other;\n")
    (lab.inputs / "mine/Kbuild").write_text("obj-m := both.o\nboth-y := mine.o ../other.o\n")
    output = lab.run(on_linux(program(0, "true"), host=linux(modules=[module])), status=2)
    assert "../other.o" in output.process.stderr and not (lab.inputs / "other.o").exists()


@pytest.mark.parametrize("code, rule", [
    ('#include "window.h"', "ccflags-y := -I{0}/local -I{0}/common"),
    ('#if __has_include("{0}/local/window.h")\n    #include "{0}/local/window.h"\n    #endif', "")])
def test_a_module_is_built_again_for_a_header_that_appears(lab, code, rule):
    module = write_module(lab, "mine", f"    {code.format(lab.inputs)}{TELLS}")
    (lab.inputs / "mine/Kbuild").write_text(f"obj-m := mine.o\n{rule.format(lab.inputs)}\n")
    settings = on_linux(program(0, "true"), host=linux(modules=[module]))
    for folder, window in ("common", 0), ("local", 20):
        (lab.inputs / folder).mkdir()
        (lab.inputs / folder / "window.h").write_text(f"#define WINDOW {window}\n")
        assert f"] window {window}\n" in lab.run(settings).text(0, "dmesg")
