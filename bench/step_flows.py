#!/usr/bin/python3
"""Prints a pipeline and data-parallel training step on 256 hosts, as flows that release 0.2.0 plays too.

    bench/step_flows.py > /tmp/step.csv
    bench/run.py step-256 --set traffic.file=/tmp/step.csv
"""
import itertools

STAGES, REPLICAS, MICROBATCHES = 4, 64, 8
ACTIVATION_BYTES, GRADIENT_BYTES = 4_000_000, 256_000_000
FORWARD_NS = 400_000
FLOW_IDS = itertools.count()


def send(src: int, dst: int, size: int, after: list[int], delay_ns: int = 0) -> list[int]:
    """Prints a flow, and returns what to wait for to follow it."""
    flow = next(FLOW_IDS)
    print(flow, src, dst, size, 100_000, " ".join(map(str, after)), delay_ns if after else 0, "step", sep=",")
    return [flow]


def main() -> None:
    print("flow,src,dst,bytes,start_ns,after,delay_ns,class")
    hosts = range(STAGES * REPLICAS)
    sent: dict[int, list[int]] = {host: [] for host in hosts}
    received: dict[tuple[int, int], list[int]] = {}  # by host and microbatch
    for senders, hop, delay_ns in ((hosts[:-REPLICAS], REPLICAS, FORWARD_NS),
                                   (hosts[REPLICAS:][::-1], -REPLICAS, 2 * FORWARD_NS)):
        for host, batch in itertools.product(senders, range(MICROBATCHES)):
            after = sent[host] + received.get((host, batch), [])
            sent[host] = send(host, host + hop, ACTIVATION_BYTES, after, delay_ns)
            received[host + hop, batch] = sent[host]
    ready = {host: sent[host] + received[host, MICROBATCHES - 1] for host in hosts}
    ring = {host: host - host % REPLICAS + (host + 1) % REPLICAS for host in hosts}
    for _ in range(2 * (REPLICAS - 1)):
        ready = {dst: send(src, dst, GRADIENT_BYTES // REPLICAS, ready[src]) for src, dst in ring.items()}


if __name__ == "__main__":
    main()
