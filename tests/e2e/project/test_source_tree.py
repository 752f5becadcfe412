"""The source tree keeps the shape that docs/architecture.md describes."""
import re
from os.path import normpath

import pytest

from harness import ROOT

FILE_LINES_MAX = 400
NAMESPACES = {folder: folder.split("/")[-1] for folder in (
    "contract", "nic", "netstack", "verify", "runtime", "supervisor", "placement", "transport", "sync/window",
    "sync/bodies", "sync/pacing", "replay", "translate", "rdma")}
# The runtime's half of contract/registers.hpp.
ELSEWHERE = {"registers.cpp": "contract", "wide_state.cpp": "contract"}


def sources(*folders):
    return [path for folder in folders for path in sorted((ROOT / folder).rglob("*"))
            if path.suffix in (".c", ".h", ".cpp", ".hpp", ".S", ".py", ".js")]


def table(heading):
    """The rows of the table in the manual whose first column has this heading."""
    text = (ROOT / "docs/architecture.md").read_text().split("## The code")[1]
    rows = text.split(f"\n| {heading} |")[1].split("\n\n")[0].splitlines()[2:]
    return [row.strip("|").split("|") for row in rows]


def names_in(cell):
    return re.findall(r"`([\w/.]+)`", cell)


def top_folders():
    return [name for row in table("Folder") for name in names_in(row[0])]


def layers():
    """Lowest first. The folders of one layer may use each other."""
    inside = {names_in(top)[0]: order.split(",") for top, order in table("Inside")}
    return [{normpath(f"{top}/{name}") for name in names_in(layer)}
            for top in top_folders() for layer in inside.get(top, ["`.`"])]


def folder_of(path):
    return str(path.parent.relative_to(ROOT / "src"))


def folders_used_by(path):
    return set(re.findall(r'^#include "([\w/]+)/', path.read_text(), re.M))


def tops_of(folders):
    return {folder.split("/")[0] for folder in folders}


def linked_by(module):
    text = (ROOT / "src" / module / "CMakeLists.txt").read_text()
    named = re.search(r"slowlight_module\(\w+([^)]*)", text)[1].split()
    return {module}.union(*(linked_by(name) for name in named if "::" not in name))


def test_the_manual_lists_every_folder_once():
    found = {folder_of(path) for path in sources("src") if path.suffix in (".cpp", ".hpp")}
    assert sorted(folder for layer in layers() for folder in layer) == sorted(found)


def test_each_folder_uses_only_those_before_it():
    allowed = set()
    for layer in layers():
        allowed |= layer
        for path in sources(*(f"src/{top}" for top in tops_of(layer))):
            if folder_of(path) in layer:
                assert folders_used_by(path) <= allowed, path


def test_the_verifier_shares_only_the_base():
    for path in sources("src/verify"):
        assert folders_used_by(path) <= {"base", "verify"}, path


def test_the_models_stack_stays_behind_its_sockets():
    stack = {"netstack", "netstack/tcp", "netstack/vf", "runtime/socket/model", "runtime/vfio"}
    for path in sources("src"):
        assert folder_of(path) in stack or folders_used_by(path).isdisjoint(stack), path


@pytest.mark.parametrize("folder, namespace", NAMESPACES.items())
def test_a_folder_has_its_namespace(folder, namespace):
    for path in sources(f"src/{folder}"):
        if path.suffix in (".cpp", ".hpp") and path.name != "freestanding.cpp":  # which stands in for libc
            pattern = rf"^namespace slowlight::{ELSEWHERE.get(path.name, namespace)}\b"
            assert re.search(pattern, path.read_text(), re.M), path


def test_each_module_links_what_it_includes():
    for module in set(top_folders()) - {"runtime", "provider", "cli"}:  # these are linked by themselves
        for path in sources(f"src/{module}"):
            assert tops_of(folders_used_by(path)) <= linked_by(module), path


def test_unit_tests_lie_in_a_folder_named_as_in_src():
    assert {path.parent.name for path in ROOT.glob("tests/*/*_test.cpp")} <= set(top_folders())


def test_comments_name_only_files_that_exist():
    paths = sources("src", "guests", "tests", "bench")
    known = {"/".join(path.parts[start:]) for path in paths for start in range(len(path.parts))}
    for path in paths:
        comments = " ".join(re.findall(r"// .*", path.read_text()))
        assert set(re.findall(r"[\w/]+\.[ch]pp\b", comments)) <= known, path


def test_the_bundled_guests_use_nothing_of_the_emulator():
    for path in sources("guests"):
        assert tops_of(folders_used_by(path)).isdisjoint(top_folders()), path


def test_files_stay_short():
    lengths = {path: path.read_text().count("\n") for path in sources("src", "guests", "tests", "bench")}
    assert {path: lines for path, lines in lengths.items() if lines > FILE_LINES_MAX} == {}


def test_the_journal_has_an_index_of_its_decisions():
    listed = re.findall(r"\]\(([\w.-]+\.md)\)", (ROOT / "journal/README.md").read_text())
    assert sorted([*listed, "README.md"]) == sorted(path.name for path in ROOT.glob("journal/*.md"))
