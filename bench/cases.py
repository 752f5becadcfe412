"""The experiments that bench/run.py times."""
import os
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Case:
    about: str
    file: str  # from the repository's root
    settings: dict[str, str] = field(default_factory=dict)
    threads: int | None = None  # None: all cores
    payload_bytes: int = 4096  # of a full data packet
    long: bool = False  # runs only when it is named
    workers: int = 1
    cut_short: bool = False  # by `stop`; only the flows that finished count
    same_as: str | None = None  # a case whose digest it must have, if that runs first


REFERENCE = "examples/fattree-4096.yaml"
TCP = '[{hosts: all, run: [tcp, "{index}", "{flows}"]}]'
HPCC = '[{hosts: all, run: [hpcc, "{index}", "{flows}", --payload, 4000]}]'
PFC = {"switch.port_buffer": "null", "switch.shared_buffer": "{size: 32MB, alpha: 0.125}",
       "switch.pfc": "{priorities: all}"}

# Linux sends a lost SYN again only after a second.
LINUX = {"programs": TCP, "host.stack": "linux", "switch.routing": "ecmp", "switch.ecn": "{min: 100kB}",
         "host.linux.sysctl": "{net.ipv4.tcp_congestion_control: dctcp, net.ipv4.tcp_rto_min_us: 1000}",
         "stop": "20s"}

# HOMA_MODULE names a checkout of HomaModule.
HOMA = {"programs": '[{hosts: all, run: [homa, "{index}", "{flows}"]}]', "host.stack": "linux",
        "host.linux.modules": f"[{os.path.abspath(os.environ.get('HOMA_MODULE', 'HomaModule'))}]",
        "switch.port_buffer": "4MB", "stop": "20s"}

MANY_HOSTS = {"topology.fat_tree": "{pods: 64, racks_per_pod: 64, hosts_per_rack: 32}",
              "topology.rate": "400Gbps", "host.per_process": "32",
              "traffic": "{permutation: {size: 64kB}, start: 100us}"}

REQUESTS = {"topology.fat_tree": "{pods: 7, racks_per_pod: 11, hosts_per_rack: 15}", "programs": TCP,
            "switch.routing": "ecmp", "stop": "20s", "traffic": "{sizes: 2kB, load: 0.000001, duration: 10s}"}

RDMA = "examples/rdma.yaml"
MEGABYTES = {"topology.fat_tree": "{pods: 4, racks_per_pod: 4, hosts_per_rack: 8}",
             "topology.rate": "400Gbps", "traffic": "{permutation: {size: 200MB}}"}
TRAINING = "examples/training-16384.yaml"
SMALL_STEP = {"topology.fat_tree": "{pods: 4, racks_per_pod: 2, hosts_per_rack: 4, wiring: rails}",
              "traffic.training_step.pipeline": "{ranks: 4, size: 7MB}",
              "traffic.training_step.data.size": "84MB"}
TENTH_OF_STEP = {"traffic.training_step.forward": "140us", "traffic.training_step.pipeline.size": "2800kB",
                 "traffic.training_step.data.size": "84MB"}
MANY_STAGES = {"topology.fat_tree.pods": "128", "traffic.training_step.pipeline.ranks": "128"}
# One core's share of the NICs, with the large step's transfers and a sixteenth of its length.
NARROW_STEP = {"topology.fat_tree": "{pods: 4, racks_per_pod: 1, hosts_per_rack: 16, wiring: rails}",
               "traffic.training_step.microbatches": "1", "traffic.training_step.pipeline.ranks": "4",
               "traffic.training_step.data.size": "52MB"}
# Queues of 12 packets, so that spraying alone fills them.
SPRAYED = {"host.rdma.transport": "nscc",
           "switch": "{port_buffer: 50kB, trim: {}, "
                     "ecn: {min: 10kB, max: 40kB, probability: 1, at: dequeue}}"}
EXPERTS = {"traffic.training_step": "{forward: 100us, microbatches: 1, tensor: {ranks: 8}, "
                                    "data: {size: 64kB}, expert: {ranks: 32, size: 512kB}}"}

# Loads on networks of odd shapes and unequal latencies. See journal/untuned-rdma-loads.md.
MIXED = {"topology": "{fat_tree: {pods: 3, racks_per_pod: 5, hosts_per_rack: 7, rack_uplinks: 3, "
                     "pod_uplinks: 6}, rate: {host: 100Gbps, aggregation: 200Gbps, core: 400Gbps}, "
                     "latency: {host: 600ns, aggregation: 1300ns, core: 3100ns}}",
         "switch.shared_buffer.size": "9MB", "switch.pfc": "{priorities: [0]}",
         "traffic": "{sizes: websearch, load: 0.55, duration: 40ms, "
                    "incast: {senders: 23, size: 300kB, load: 0.04}}"}
TRIMMED = {"variant": "nscc", "switch.routing": "spray", "switch.port_buffer": "150kB",
           "switch.ecn": "{min: 30kB, max: 120kB, probability: 1, at: dequeue}",
           "topology": "{fat_tree: {pods: 5, racks_per_pod: 3, hosts_per_rack: 6, rack_uplinks: 5, "
                       "pod_uplinks: 10}, rate: 200Gbps, "
                       "latency: {host: 350ns, aggregation: 900ns, core: 1700ns}}",
           "traffic": "{sizes: websearch, load: 0.5, duration: 15ms, "
                      "incast: {senders: 17, size: 500kB, load: 0.05}}"}
FLAPPING = {"topology": "{fat_tree: {pods: 5, racks_per_pod: 3, hosts_per_rack: 9, rack_uplinks: 7, "
                        "pod_uplinks: 21}, latency: {host: 1us, aggregation: 1500ns, core: 4300ns}}",
            "faults": "[{links: fabric, share: 8%, down: true, every: 3ms, for: 400us, timing: random, "
                      "reroute: 50us, until: 30ms}]",
            "traffic": "{sizes: websearch, load: 0.4, duration: 30ms}"}
DRAGONFLY = {"variant": "hpcc", "switch.pfc": "{priorities: [0]}",
             "topology": "{dragonfly: {switches_per_group: 3, hosts_per_switch: 5, global_links: 2}, "
                         "rate: {host: 100Gbps, local: 400Gbps}, "
                         "latency: {host: 400ns, local: 700ns, global: 5us}}",
             "traffic": "{sizes: hadoop, load: 0.45, duration: 15ms}"}


def cut(duration: str, **more: str) -> dict[str, str]:
    """Settings that shorten the traffic. A `__` in a key stands for a dot."""
    return {"traffic.duration": duration, "traffic.measure.from": "0s",
            **{key.replace("__", "."): value for key, value in more.items()}}


CASES = {
    "reference": Case("4,096 hosts, 100 ms", REFERENCE),
    "opaque": Case("the reference with fresh payloads", REFERENCE, {"traffic.payload": "fresh"}),
    "daily": Case("320 hosts, 100 ms", "examples/fattree-320.yaml", threads=16, payload_bytes=1400),
    "reference-10ms": Case("a tenth of the reference", REFERENCE, cut("10ms")),
    "reference-1s": Case("ten times the reference", REFERENCE, {"traffic.duration": "1s", "stop": "1100ms"},
                         long=True),
    "tcp": Case("the reference, played over TCP", REFERENCE, {"programs": TCP}, payload_bytes=4148),
    "tcp-10ms": Case("a tenth of that", REFERENCE, cut("10ms", programs=TCP), payload_bytes=4148),
    "linux": Case("the reference over Linux's DCTCP", REFERENCE, LINUX, payload_bytes=4148, long=True),
    "linux-10ms": Case("a tenth of that", REFERENCE, cut("10ms") | LINUX, payload_bytes=4148, long=True),
    "homa": Case("the reference over HomaModule", REFERENCE, HOMA, long=True),
    "homa-10ms": Case("a tenth of that", REFERENCE, cut("10ms") | HOMA, long=True),
    "shared-10ms": Case("a tenth of the reference, with 32 hosts to a process", REFERENCE,
                        cut("10ms", host__per_process="32")),
    "pfc-10ms": Case("a tenth of the reference, with a shared buffer and PFC", REFERENCE, cut("10ms") | PFC),
    "hpcc-2ms": Case("2 ms of the reference, played by `hpcc` with telemetry and PFC", REFERENCE,
                     PFC | cut("2ms", programs=HPCC, switch__routing="ecmp", switch__telemetry="true",
                               switch__pfc="{priorities: [3]}"), payload_bytes=4000),
    "polling": Case("2 ms of the reference, with guests that never sleep", REFERENCE,
                    cut("2ms", programs='[{hosts: all, run: [transport, "{index}", "{flows}", --spin, 1]}]')),
    "hadoop": Case("smaller flows at 70% load", REFERENCE,
                   cut("5ms", traffic__sizes="hadoop", traffic__load="0.7")),
    "incast": Case("one 64-to-1 incast of 2 MB each, among 4,096 hosts", REFERENCE,
                   cut("null", traffic__load="null", traffic__sizes="null",
                       traffic__incast="{senders: 64, size: 2MB}")),
    "usrsctp": Case("2 ms of the reference, played by Debian's usrsctp", REFERENCE,
                    cut("2ms", programs='[{hosts: all, run: [sctp, "{index}", "{flows}"]}]',
                        switch__routing="ecmp")),
    "rpcs": Case("100-byte flows", REFERENCE,
                 cut("5ms", traffic__sizes="100B", traffic__load="0.002", traffic__incast="null")),
    "idle": Case("4,096 hosts at 0.05% load for a second", REFERENCE,
                 cut("1s", stop="2s", traffic__load="0.0005", traffic__incast="null")),
    **{f"requests-on-{threads}":
       Case("a few TCP requests at a time among 1,155 hosts, for ten seconds", REFERENCE, REQUESTS, threads)
       for threads in (1, 7)},
    "rdma": Case("megabyte RDMA writes at 400 Gb/s, on 128 hosts and one core", RDMA, MEGABYTES, 1),
    "rdma-fresh": Case("the same with fresh payloads", RDMA, MEGABYTES | {"traffic.payload": "fresh"}, 1),
    "rdma-polling": Case("`rdma` with players that never sleep", RDMA,
                         MEGABYTES | {"programs": '[{run: [rdma, "{index}", "{flows}", --poll, 1]}]'}, 1),
    "rdma-rpcs": Case("100-byte RDMA writes, each on a new connection", RDMA,
                      {"traffic.sizes": "100B", "traffic.load": "0.01"}, 1),
    "rdma-mixed": Case("web search and incasts under DCQCN and PFC, on one core", RDMA, MIXED, 1),
    "rdma-trimmed": Case("those under NSCC, sprayed and trimmed", RDMA, TRIMMED, 1),
    "rdma-flapping": Case("web search under DCQCN, while links flap", RDMA, FLAPPING, 1),
    "rdma-dragonfly": Case("Hadoop's sizes under HPCC, on a dragonfly", RDMA, DRAGONFLY, 1),
    "training-256": Case("a small training step on 256 NICs", TRAINING, SMALL_STEP),
    "training-narrow": Case("a sixteenth of the step on 512 NICs and one core", TRAINING, NARROW_STEP, 1),
    "training-sprayed": Case("that with NSCC, sprayed and trimmed", TRAINING, NARROW_STEP | SPRAYED, 1),
    "training-experts": Case("all-to-alls among 32 experts, on 512 NICs and one core", TRAINING,
                             {"topology.fat_tree": NARROW_STEP["topology.fat_tree"]} | EXPERTS, 1),
    "training-25ms": Case("the first 25 ms of the step on 16,384 NICs", TRAINING, {"stop": "25ms"},
                          cut_short=True),
    "training-tenth": Case("that step with a tenth of its sizes and times", TRAINING, TENTH_OF_STEP,
                           long=True),
    "training-131072": Case("the same on 131,072 NICs, in 128 stages", TRAINING, TENTH_OF_STEP | MANY_STAGES,
                            long=True),
    "training": Case("the whole step on 16,384 NICs", TRAINING, long=True),
    "step-256": Case("the flows of step_flows.py, given as traffic.file", REFERENCE,
                     {"topology.fat_tree": "{pods: 4, racks_per_pod: 4, hosts_per_rack: 16}",
                      "traffic": "{payload: reused}"}, long=True),
    "counted-10ms": Case("a tenth of the reference, with counted instructions and the free CPU's other costs",
                         REFERENCE, cut("10ms", host__cpu="counted", host__call_cost="10ns",
                                        host__packet_cost="0ns", host__byte_cost="0ns")),
    **{f"hosts-131072-on-{workers}":
       Case("a permutation of 64 kB on 131,072 hosts, which needs 35 GB", REFERENCE, MANY_HOSTS, long=True,
            workers=workers, same_as="hosts-131072-on-1") for workers in (1, 4)},
    **{f"threads-{n}": Case("2 ms of the reference", REFERENCE, cut("2ms"), n) for n in (1, 4, 16, 32)},
}
