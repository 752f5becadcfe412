"""More workers than are all connected to each other."""
import csv

from harness import fat_tree, flow_experiment, slowlight
from machines import ALL_PLAY


def test_bodies_between_workers_that_share_no_link_give_the_digest_of_one_worker(lab):
    settings = flow_experiment(topology=fat_tree(8, 4, 4), stop="200us")
    settings["traffic"]["payload"] = "fresh"
    many = lab.run(settings, "--local", 66, "--threads", 1, "--failure-timeout", "300s", ALL_PLAY)
    assert many.summary["digest"] == lab.run(settings).summary["digest"]
    assert many.summary["packets"]["delivered"] > 1000
    slowlight("verify", many.path)
    rows = csv.DictReader((many.path / "partitions.csv").read_text().splitlines())
    assert {row["shape"] for row in rows} == {"tree-9"}
