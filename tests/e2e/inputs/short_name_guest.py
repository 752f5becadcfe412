"""A guest that seeks a setting by random paths: shortened, along lists of prefixes, and upwards."""
import os
import random
import sys

draw = random.Random(sys.argv[1])
NAMES = sys.argv[2:]
STARTS = ["/experiment", "/experiment", os.getcwd(), os.environ["HOME"], open("real").read()]


def read(folder, below):
    path = os.path.join(folder, *below, "setting.42")
    return open(path).read() if os.path.isfile(path) else None


for _ in range(400):
    start, ups, way = draw.randrange(len(STARTS)), draw.randrange(4), draw.randrange(4)
    below = draw.choices(NAMES, k=draw.randrange(3))
    spelling = draw.choice([str, os.path.normpath, os.path.realpath])
    at = spelling(STARTS[start] + "/.." * ups)
    if way == 0:
        found = read(at, below)
    elif way == 1:
        found = [read(prefix, below) for prefix in ["/usr/local", "/usr", at, "/"]]
    elif way == 2:
        found, at = [], os.path.abspath(at)
        while at != "/":
            at = os.path.dirname(at)
            found += filter(None, [read(at, below)])
    else:
        os.chdir(at)
        found = read(".", below)
    print(start, ups, way, spelling.__name__, below, "gives", found)
