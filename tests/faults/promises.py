"""The promises of the README as checks of a record. Each check yields the ways in which it is broken.

They rest on what the witnesses logged and on what was seen from outside, not on `slowlight verify` or the
digest. A record with too little in it to test a promise fails too.
"""
from collections import Counter, defaultdict
from itertools import pairwise

from record import Network, quantity, rows

ROUNDING_NS = 1  # guests read whole nanoseconds
CLOSED_PORT_EVERY = 61
PERIODS_PER_RECORD = 4


def entries(log, *events):
    return [entry for entry in log if entry.event in events]


def journeys(logs):
    """Each arrival at its host, with its send if there was one."""
    sends = {(src, sent.serial): sent for src, log in enumerate(logs) for sent in entries(log, "sent")}
    for dst, log in enumerate(logs):
        for got in entries(log, "received"):
            yield dst, got, sends.get((got.peer, got.serial))


def nothing_arrives_early(record):
    """And on an empty path, a datagram takes exactly what the model says."""
    call_ns = quantity(record.settings["host"]["call_cost"])
    least_wait = {}
    for dst, got, sent in journeys(record.udp):
        if sent:
            wait = got.stamp_ns - sent.time_ns - call_ns - record.empty_path_ns(got.peer, dst, got.bytes)
            links = record.links_between(got.peer, dst)
            least_wait[links] = min(wait, least_wait.get(links, wait))
            if wait < -ROUNDING_NS or got.time_ns < got.stamp_ns:
                yield f"h{dst} got {got} early"
    for links in 2, 4, 6:
        if least_wait.get(links, float("inf")) > ROUNDING_NS:
            yield f"no datagram crossed {links} links in the time of an empty path"
    for dst, got, sent in journeys(record.tcp):
        if sent and got.time_ns - sent.time_ns < record.empty_path_ns(got.peer, dst, 0):
            yield f"h{dst} got {got} early over TCP"


def arrivals_are_in_order(record):
    for dst, log in enumerate(record.udp):
        for earlier, later in pairwise(entries(log, "received")):
            if later.stamp_ns - earlier.stamp_ns < record.wire_ns(later.bytes) - ROUNDING_NS:
                yield f"h{dst} got {later} before, or on the wire with, {earlier}"
    for host, log in [*enumerate(record.udp), *enumerate(record.tcp)]:
        if any(later.time_ns < earlier.time_ns for earlier, later in pairwise(log)):
            yield f"the clock of h{host} went back"


def payloads_are_intact(record):
    for logs in record.udp, record.tcp:
        for dst, got, sent in journeys(logs):
            content = dst, got.bytes, got.hash, got.tos
            if not sent or (sent.peer, sent.bytes, sent.hash, sent.tos) != content:
                yield f"h{dst} got {got}, but what was sent is {sent}"


def each_datagram_is_received_once_or_dropped(record):
    received = Counter((got.peer, got.serial) for _, got, _ in journeys(record.udp))
    drops = defaultdict(list)
    for drop in sorted(record.drops, reverse=True):
        drops[drop.src, drop.dst, drop.bytes, drop.tos].append(drop)
    for src, log in enumerate(record.udp):
        for sent in entries(log, "sent"):
            count, logged = received[src, sent.serial], drops[src, sent.peer, sent.bytes, sent.tos]
            closed = sent.serial % CLOSED_PORT_EVERY == CLOSED_PORT_EVERY - 1
            if count > (0 if closed else 1):
                yield f"{sent} of h{src} was received {count} times"
            elif count == 0 and not logged:
                yield f"{sent} of h{src} was lost silently"
            elif count == 0:
                drop = logged.pop()
                if drop.time_ns < sent.time_ns + record.latency_ns or (drop.reason == "port_closed") > closed:
                    yield f"{sent} of h{src} cannot have ended as {drop}"
    yield from (f"{drop} was received, or never sent" for left in drops.values() for drop in left)
    if not received or "port_closed" not in {drop.reason for drop in record.drops}:
        yield "the record lacks deliveries or drops"


def each_stream_is_whole(record):
    hosts = len(record.tcp)
    for src, log in enumerate(record.tcp):
        dst = (src + hosts // 2 + 1) % hosts
        sent, got = entries(log, "sent"), entries(record.tcp[dst], "received")
        if [each.serial for each in sent] != [each.serial for each in got]:
            yield f"h{src} sent {len(sent)} records to h{dst}, which got {len(got)}, or in another order"


def totals_add_up(record):
    packets = record.summary["packets"]
    if packets["sent"] != packets["delivered"] + packets["dropped"] + packets["in_flight"]:
        yield f"the totals do not add up: {packets}"
    if packets["dropped"] != record.drop_count:
        yield f"{packets['dropped']} packets were dropped, and {record.drop_count} logged"


def logs_have_no_gap(record):
    """A witness sends by a timetable, so a lost or repeated stretch of time shows in its log."""
    period, until = (int(record.settings["vars"][name]) for name in ("period_ns", "until_ns"))
    for host, (udp, tcp) in enumerate(zip(record.udp, record.tcp)):
        timetable = range(period + period * host // len(record.udp), until, period)
        sends = entries(udp, "sent", "refused")
        if [each.serial for each in sends] != list(range(len(timetable))):
            yield f"h{host} logged {len(sends)} of {len(timetable)} datagrams, or some twice"
        elif any(not 0 <= each.time_ns - due < period for each, due in zip(sends, timetable)):
            yield f"h{host} did not keep its timetable"
        serials = [each.serial for each in entries(tcp, "sent")]
        if serials != list(range(len(serials))) or len(serials) < len(timetable) // PERIODS_PER_RECORD // 2:
            yield f"h{host} logged {len(serials)} records, which is too few, or some twice"
        for log in udp, tcp:
            if entries(log, "end") != log[-1:] or log[-1].time_ns < record.summary["virtual_ns"]:
                yield f"a log of h{host} does not reach the end of the run"


def flows_are_what_the_guests_reported(folder):
    """Each receiver's row of completions.csv is in flows.csv once, with its time, and nothing else is. Where
    flows wait, a sender reports too: once, and when an acknowledgement can have come."""
    network = Network(folder)
    uptime_ns = quantity(network.settings["host"]["uptime"])
    reported = Counter()
    for path in folder.glob("hosts/h*/completions.csv"):
        lines = (line.split(",") for line in path.read_text().splitlines())
        reported.update((int(flow), int(path.parent.name[1:]), int(done) - round(uptime_ns))
                        for flow, done in lines if flow != "flow")
    flows = list(rows(folder / "flows.csv"))
    listed = Counter((int(row["flow"]), int(row["dst"]), int(row["start_ns"]) + int(row["fct_ns"]))
                     for row in flows if row["fct_ns"])
    acknowledged = {}
    for row in flows:
        if "waited" in row and row["fct_ns"]:
            src, dst, done = int(row["src"]), int(row["dst"]), int(row["start_ns"]) + int(row["fct_ns"])
            acknowledged[int(row["flow"]), src] = done + network.empty_path_ns(dst, src, 0) - ROUNDING_NS
    yield from (f"{flow, host, done} was reported, and is not in flows.csv"
                for flow, host, done in (reported - listed).elements()
                if done < acknowledged.pop((flow, host), float("inf")))
    yield from (f"{row} is in flows.csv, and was not reported" for row in listed - reported)
    if not listed or [int(row["flow"]) for row in flows] != list(range(len(flows))):
        yield "flows.csv lacks a flow, or repeats one"


def flows_are_no_faster_than_their_paths(folder):
    network = Network(folder)
    for row in rows(folder / "flows.csv"):
        least_ns = network.empty_path_ns(int(row["src"]), int(row["dst"]), 0)
        if row["fct_ns"] and int(row["fct_ns"]) < least_ns + int(row["bytes"]) * network.ns_per_byte:
            yield f"{row} finished early"


def files_are_as_listed(folder):
    listed = {row["path"]: int(row["bytes"]) for row in rows(folder / "files.csv")}
    if (folder / "partitions.csv").exists() and "partitions.csv" in listed:  # a log, which may have grown
        listed["partitions.csv"] = max(listed["partitions.csv"], (folder / "partitions.csv").stat().st_size)
    for path in {*(folder / "hosts").rglob("*"), *(folder / name for name in listed)}:
        size = path.stat().st_size if path.is_file() else None
        if size != listed.get(name := str(path.relative_to(folder))):
            yield f"{name} has {size} bytes, and files.csv says {listed.get(name)}"


def results_are_the_undisturbed_run_s(actual, expected):
    for name in sorted(actual.keys() | expected.keys()):
        if actual.get(name) != expected.get(name):
            yield f"{name} differs"


def bound_ns(timeline, lookahead_ns):
    """With `sync: causal` the promise is the wider bound that the run reports."""
    return timeline.summary["skew_bound_ns"] if timeline.summary["sync"] == "causal" else lookahead_ns


def clocks_lie_within_a_window(timeline):
    for status in timeline.statuses:
        known = [each for each in status.get("partitions", []) if each["clock_ns"] is not None]
        if len(known) > 1 and status["lookahead_ns"]:
            skew = max(each["clock_ns"] for each in known) - min(each["next_ns"] for each in known)
            if skew > bound_ns(timeline, status["lookahead_ns"]):
                yield f"clocks differ by {skew} ns: {status}"


def furthest_clock(clocks, wall):
    """Of the incarnation that began last: one before it may have got further."""
    furthest = {}
    for each in sorted(clocks, key=lambda each: each["wall"]):
        if each["wall"] <= wall:
            incarnation = each.get("incarnation")
            furthest[incarnation] = max(each["clock_ns"], furthest.get(incarnation, 0))
    return next(reversed(furthest.values()), 0)


def without_the_sequel(timeline, outage):
    """The clocks and statuses, less those of a run that has gone on without a machine, once it may."""
    if "may_be_given_up" not in outage:
        return timeline.clocks, timeline.statuses
    known = {each["incarnation"] for each in timeline.clocks if each["wall"] <= outage["from"]}
    sequel = [each for each in timeline.clocks if each["incarnation"] not in known]
    earlier = max((each["recoveries"] for each in timeline.statuses if each["answered"] <= outage["from"]),
                  default=0)
    recovering = [each["answered"] for each in timeline.statuses if each["recoveries"] > earlier]
    given_up = min([each["wall"] for each in sequel] + recovering, default=0)
    if given_up < outage["may_be_given_up"]:
        return timeline.clocks, timeline.statuses
    return ([each for each in timeline.clocks if each["incarnation"] in known],
            [each for each in timeline.statuses if each["answered"] < given_up])


def time_freezes_in_an_outage(timeline):
    """An outage is a stretch of wall time in which a machine was down, and not yet given up."""
    window = bound_ns(timeline, max(int(epoch["lookahead_ns"] or 0) for epoch in timeline.epochs))
    for outage in timeline.outages:
        before = furthest_clock(timeline.clocks, outage["from"])
        clocks, statuses = without_the_sequel(timeline, outage)
        after = max((each["clock_ns"] for each in clocks
                     if outage["from"] < each["wall"] <= outage["to"]), default=before)
        if not 0 < before < timeline.summary["virtual_ns"] - window:
            yield f"{outage} did not fall within the run"
        if after - before > window:
            yield f"the furthest clock went from {before} to {after} ns during {outage}"
        for status in statuses:
            if outage["from"] <= status["asked"] and status["answered"] <= outage["to"]:
                if status["state"] == "running" and not outage.get("only_links"):
                    yield f"status said running during {outage}"


def epochs_have_no_gap(timeline):
    ends = [0] + [int(epoch["end_ns"]) for epoch in timeline.epochs]
    for number, epoch in enumerate(timeline.epochs):
        if int(epoch["epoch"]) != number or not int(epoch["start_ns"]) == ends[number] <= ends[number + 1]:
            yield f"epoch {number} does not follow the one before: {epoch}"
    if ends[-1] != timeline.summary["virtual_ns"]:
        yield f"the epochs end at {ends[-1]} ns, and the run at {timeline.summary['virtual_ns']}"


def commits_stay(timeline):
    ends = [0] + [int(epoch["end_ns"]) for epoch in timeline.epochs]
    known = [status for status in timeline.statuses if status["committed_ns"] is not None]
    if len(known) < len(timeline.statuses) and not timeline.was_lost:
        yield "status gave no figure for a folder that was never lost"
    for committed in sorted({status["committed_ns"] for status in known} - set(ends)):
        yield f"the commit at {committed} ns was taken back"
    started = [status["committed_ns"] for status in known if status["state"] != "starting"]
    for earlier, later in pairwise(started):
        if later < earlier:
            yield f"status said that {earlier} ns were committed, and then {later}"


def dilation_is_reported(timeline):
    for epoch in timeline.epochs:
        span_ns, dilation = int(epoch["end_ns"]) - int(epoch["start_ns"]), float(epoch["dilation"] or 0)
        wall_ns = float(epoch["wall_s"]) * 1e9
        if span_ns and abs(dilation * span_ns - wall_ns) > wall_ns / 1000 + dilation * ROUNDING_NS:
            yield f"the dilation is not wall time over virtual time: {epoch}"
        if span_ns and dilation < float(epoch["dilation_target"] or 0) * 0.99:
            yield f"the run went faster than its target: {epoch}"
    # A pause that was ridden out must show in the wall time of the epoch that it struck.
    for outage in (each for each in timeline.outages if each.get("ridden_out")):
        clock = furthest_clock(timeline.clocks, outage["from"])
        walls = [float(epoch["wall_s"]) for epoch in timeline.epochs
                 if int(epoch["start_ns"]) <= clock + 1 and clock - 1 <= int(epoch["end_ns"])]
        if max(walls, default=0) < outage["to"] - outage["from"]:
            yield f"{outage} is missing from the wall time of its epoch, {walls}"


OF_THE_RECORD = [(1, nothing_arrives_early), (1, arrivals_are_in_order), (3, payloads_are_intact),
                 (3, each_datagram_is_received_once_or_dropped), (3, each_stream_is_whole),
                 (3, totals_add_up), (4, logs_have_no_gap)]
OF_THE_FOLDER = [(4, flows_are_what_the_guests_reported), (4, files_are_as_listed)]
OF_THE_FIGURES = [(1, flows_are_no_faster_than_their_paths)]
WITHOUT_FLOWS = [(4, files_are_as_listed)]
OF_THE_TIMELINE = [(2, clocks_lie_within_a_window), (4, time_freezes_in_an_outage), (4, epochs_have_no_gap),
                   (4, commits_stay), (5, dilation_is_reported)]


def broken(checks, subject):
    """{(promise, check's name): complaints}, for the checks that fail."""
    found = {(promise, check.__name__): list(check(subject)) for promise, check in checks}
    return {key: complaints for key, complaints in found.items() if complaints}
