"""What docs/fabric.md says of pauses and of equal paths, worked out from a whole packet trace alone. Times
are in picoseconds, and a port is the number of the link that it sends on."""
import bisect
import collections
import functools
import itertools
import math
from dataclasses import dataclass

Link = collections.namedtuple("Link", "sender receiver rate latency delay")


@dataclass
class Stay:
    """Of a packet in a switch or a NIC. One that is dropped there has no port."""
    flow: tuple
    size: int
    priority: int
    came: int = None
    inlet: int = None
    port: int = None
    left: int = None
    done: int = None


def is_host(node):
    return node.startswith("h")


def wire_bytes(size):
    return max(size, 46) + 38


class TracedFabric:
    """A run of the guest `bursts`."""

    def __init__(self, output):
        self.links = [Link(row["from"], row["to"], int(row["rate_bps"]), int(row["latency_ps"]),
                           int(row["delay_ps"])) for row in output.table("links.csv.zst")]
        self.ports = collections.defaultdict(list)
        for port, link in enumerate(self.links):
            self.ports[link.sender].append(port)
        self.delays = {link.sender: link.delay for link in self.links}
        self.switches = [node for node in self.ports if not is_host(node)]
        self.stays = collections.defaultdict(list)
        present = {}
        for row in output.table("trace.csv.zst"):
            time, port, size = int(row["time_ps"]), int(row["link"]), int(row["bytes"])
            packet, link = (row["src"], row["seq"]), self.links[port]
            stay = Stay((row["src"], f"h{row['dst']}", size % 8), size, int(row["tos"]) >> 5)
            if row["event"] == "arrive":
                stay.came, stay.inlet = time + self.delays[link.receiver], port
                self.stays[link.receiver].append(stay)
                present[packet] = stay
            elif row["event"] != "receive":
                stay = present.pop(packet, stay)
                stay.port, stay.left, stay.done = port, time, int(row["done_ps"])
                if is_host(link.sender):
                    self.stays[link.sender].append(stay)
        for host in filter(is_host, self.ports):
            given = collections.defaultdict(collections.deque)
            for priority, time_ns in map(str.split, output.text(host[1:]).splitlines()):
                given[int(priority)].append(int(time_ns) * 1000)
            for stay in self.stays[host]:
                stay.came = given[stay.priority].popleft()
        self.sent = [[stay for stay in self.stays[link.sender] if stay.port == port]
                     for port, link in enumerate(self.links)]
        self.busy = [sorted([(-1, 0)] + [(stay.left, stay.done) for stay in sent]) for sent in self.sent]

    def between(self, sender, receiver):
        return [port for port in self.ports[sender] if self.links[port].receiver == receiver]

    def reverse(self, port):
        sender, receiver = self.links[port][:2]
        return self.between(receiver, sender)[self.between(sender, receiver).index(port)]

    def free_at(self, port, time):
        """When the port has finished what it began before that time."""
        return max(time, self.busy[port][bisect.bisect_left(self.busy[port], (time,)) - 1][1])

    def events(self, switch):
        """As (time, 1 if it comes or -1 if it leaves, stay). Those that have waited leave first."""
        stays = self.stays[switch]
        events = [(stay.came, 1, 1, stay) for stay in stays]
        events += [(stay.left, 2 * (stay.left == stay.came), -1, stay) for stay in stays if stay.done]
        return [(time, sign, stay) for time, _, sign, stay in sorted(events, key=lambda event: event[:2])]

    def ties(self, switch):
        """The times of arrivals whose order a hash decides."""
        return {time for time, count in collections.Counter(stay.came for stay in self.stays[switch]).items()
                if count > 1}

    @functools.cached_property
    def equal_ports(self):
        """By node and destination."""
        ways = collections.defaultdict(list)
        for host in filter(is_host, self.ports):
            hops, reached = {host: 0}, [host]
            for node in reached:
                for port in self.ports[node]:
                    further = self.links[port].receiver
                    if further not in hops:
                        hops[further] = hops[node] + 1
                        reached.append(further)
                    if hops[further] == hops[node] + 1:
                        ways[further, host].append(self.reverse(port))
        return ways


class Pauses:
    """Works out every pause, and adds the frames to the times in which the fabric's ports are busy."""

    def __init__(self, fabric, mtu, size, alpha, priorities, resume_offset):
        self.fabric, self.alpha, self.lossless, self.resume_offset = fabric, alpha, priorities, resume_offset
        self.known_until = math.inf
        self.edges = collections.defaultdict(list)  # by port and priority: when it is held, released, ...
        for switch in fabric.switches:
            headroom = sum(self.headroom(fabric.links[port], mtu) for port in fabric.ports[switch])
            for inlet, wishes in self.wishes(switch, size - headroom * len(priorities)).items():
                self.send_frames(inlet, wishes)

    def headroom(self, link, mtu):
        round_trip = 2 * link.latency + link.delay + self.fabric.delays[link.receiver]
        return link.rate * round_trip // (8 * 10**12) + 3 * wire_bytes(mtu) + wire_bytes(0)

    def wishes(self, switch, free):
        """By input and time: the priorities that its sender should hold from then on."""
        counts, headrooms, held = collections.Counter(), collections.Counter(), set()
        wishes, ties = collections.defaultdict(dict), self.fabric.ties(switch)
        for time, sign, stay in self.fabric.events(switch):
            account, before = (stay.inlet, stay.priority), set(held)
            in_headroom = min(stay.size, headrooms[account]) if sign < 0 else 0
            if sign > 0 and stay.priority in self.lossless:
                assert stay.done, f"{switch} lost {stay}"
                if counts[account] + stay.size > self.alpha * free:
                    in_headroom = stay.size
                    held.add(account)
            if not stay.done or in_headroom and time in ties:
                self.known_until = min(self.known_until, time)
            headrooms[account] += sign * in_headroom
            counts[account] += sign * (stay.size - in_headroom)
            free -= sign * (stay.size - in_headroom)
            held = {one for one in held
                    if headrooms[one] or counts[one] > max(0, self.alpha * free - self.resume_offset)}
            for inlet, _ in held ^ before:
                is_behind = sign < 0 and stay.port == self.fabric.reverse(inlet)  # the packet that made room
                wishes[inlet][time + is_behind] = {priority for other, priority in held if other == inlet}
        return wishes

    def send_frames(self, inlet, wishes):
        port = self.fabric.reverse(inlet)
        link, times, told, end = self.fabric.links[port], list(wishes), set(), 0
        for time in times:
            start = self.fabric.free_at(port, time)
            wish = wishes[times[bisect.bisect(times, start) - 1]]
            if start < end or wish == told:
                continue
            end = start + -(-wire_bytes(0) * 8 * 10**12 // link.rate)
            bisect.insort(self.fabric.busy[port], (start, end))
            for priority in wish ^ told:
                self.edges[inlet, priority].append(end + link.latency + self.fabric.delays[link.receiver])
            told = wish

    def is_held(self, port, priority, start, end):
        edges = self.edges[port, priority]
        passed = bisect.bisect(edges, start)
        return passed % 2 == 1 and passed == bisect.bisect_left(edges, end)

    def check(self):
        """No packet begins while it is held, and none waits at an idle port while it is not."""
        for port, link in enumerate(self.fabric.links):
            gaps = [(end, start) for (_, end), (start, _) in itertools.pairwise(self.fabric.busy[port])
                    if end != start < self.known_until]
            assert all(end < start for end, start in gaps), f"{link} sent a packet in a pause frame's place"
            for stay in self.fabric.sent[port]:
                if stay.left >= self.known_until:
                    continue
                assert not self.is_held(port, stay.priority, stay.left, stay.left + 1), f"{link} sent {stay}"
                first = bisect.bisect(gaps, stay.came, key=lambda gap: gap[1])
                for start, end in gaps[first:bisect.bisect(gaps, (stay.left,))]:
                    assert self.is_held(port, stay.priority, max(start, stay.came), end), (
                        f"{link} was idle from {start} to {end} with {stay}")


def evenly(ports):
    return {port: 1 / len(ports) for port in ports}


def within_slack(queues, size):
    """The chance of each port, for a slack of up to 8 times `size`."""
    shortest = min(queues.values())
    steps = sorted({min(queue, shortest + 8 * size) for queue in [*queues.values(), math.inf]})
    chances = collections.Counter()
    for low, high in itertools.pairwise(steps):
        short = [port for port in queues if queues[port] <= low]
        chances.update({port: (high - low) / (8 * size) / len(short) for port in short})
    return chances


class Choices:
    """Holds each choice of a port to those that the routing allows, and all together to their chances."""

    def __init__(self, fabric, routing, gap, port_buffer, until=math.inf):
        self.fabric, self.routing, self.port_buffer, self.until = fabric, routing, port_buffer, until
        self.gap = math.inf if routing == "ecmp" else gap
        self.judged = self.beside_a_full_queue = 0
        self.surplus, self.variance = collections.Counter(), collections.Counter()  # by kind of outcome

    def chances(self, stay, queues, last):
        if last and stay.came - last.came < self.gap:
            return {last.port: 1}
        if self.routing != "adaptive":
            return evenly(queues)
        with_room = {port: queue.total() for port, queue in queues.items()
                     if queue[stay.priority] + stay.size <= self.port_buffer}
        self.beside_a_full_queue += len(with_room) < len(queues)
        if not self.gap:
            return within_slack(with_room, stay.size)
        loads = {port: (queue, self.fabric.free_at(port, stay.came)) for port, queue in with_room.items()}
        return evenly([port for port in loads if loads[port] == min(loads.values())])

    def judge(self, switch, stay, queues, last):
        chances = self.chances(stay, queues, last)
        assert stay.port in chances, f"{switch} had {queues} for {stay}, after {last}"
        self.judged += 1
        outcomes = {f"port {port}": port for port in queues}
        outcomes["the flow's last port"] = last and last.port
        outcomes["the longest queue"] = max(queues, key=lambda port: queues[port].total())
        for outcome, port in outcomes.items():
            chance = chances.get(port, 0)
            self.surplus[outcome] += (stay.port == port) - chance
            self.variance[outcome] += abs(chance * (1 - chance))

    def check(self):
        for switch in self.fabric.switches:
            queues, last = collections.defaultdict(collections.Counter), {}
            ties = self.fabric.ties(switch) | {stay.left for stay in self.fabric.stays[switch]
                                               if stay.left != stay.came}
            for time, sign, stay in self.fabric.events(switch):
                ports = self.fabric.equal_ports[switch, stay.flow[1]]
                if time >= self.until or not stay.done and len(ports) > 1:
                    break  # the trace does not say at which port a lost packet waited
                if sign > 0 and stay.done:
                    assert stay.port in ports
                    if len(ports) > 1 and time not in ties:
                        self.judge(switch, stay, {port: queues[port] for port in ports}, last.get(stay.flow))
                    last[stay.flow] = stay
                queues[stay.port][stay.priority] += sign * stay.size
        for outcome, surplus in self.surplus.items():
            assert abs(surplus) <= 1 + 5 * math.sqrt(self.variance[outcome]), f"{outcome} is not by chance"
