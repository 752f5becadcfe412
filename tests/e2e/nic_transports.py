"""Networks that suit each transport of the RDMA NIC, and flows to play on them."""
from harness import GUESTS, experiment, fat_tree, program

TRANSPORTS = ["dcqcn", "hpcc", "swift", "nscc"]


def switch_for(transport, gbps, latency_us):
    """Queues are measured by what a link holds in the longest round trip."""
    pipe = int(gbps * 125 * 12 * latency_us) + 6 * 4200
    lossless = {"shared_buffer": {"size": f"{100 * pipe}B"}, "pfc": {"priorities": [0]}}
    return {"dcqcn": {**lossless,
                      "ecn": {"min": f"{4 * gbps}kB", "max": f"{16 * gbps}kB", "probability": 0.2}},
            "hpcc": {**lossless, "telemetry": True},
            "swift": {"port_buffer": f"{8 * pipe}B"},
            "nscc": {"port_buffer": f"{pipe}B", "trim": {},
                     "ecn": {"min": f"{pipe // 5}B", "max": f"{pipe * 4 // 5}B", "at": "dequeue"}}}[transport]


def playing(lab, flows, transport, gbps=100, latency_us=1, **settings):
    """Each flow is a source, a destination and a size."""
    rows = "".join(f"{src},{dst},{size},20000\n" for src, dst, size in flows)
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + rows)
    return experiment(program("all", GUESTS / "rdma", "{index}", "{flows}"), **{
        "topology": fat_tree(2, 2, 8, rate=f"{gbps}Gbps", latency=f"{latency_us}us"),
        "switch": switch_for(transport, gbps, latency_us), "host": {"rdma": {"transport": transport}},
        "traffic": {"file": "flows.csv"}, **settings})
