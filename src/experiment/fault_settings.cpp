#include "experiment/fault_settings.hpp"

#include <algorithm>
#include <set>

#include "topology/longest_path.hpp"

#include "experiment/text.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

NodeId node_named(const Setting& where, std::string_view name, const Topology& topology) {
  const std::optional<NodeId> node = topology.find(trim(name));
  if (!node) {
    where.fail("names `{}`, which this network lacks.\nNames run from {} to {}.", trim(name),
               topology.name(0), topology.name(NodeId(topology.nodes().size() - 1)));
  }
  return *node;
}

void read_target(const Setting& entry, const Topology& topology, Fault& fault) {
  if (entry["link"]) {
    fault.links = read_links(entry["link"], topology);
    return;
  }
  fault.node = node_named(entry["switch"], entry["switch"].text(), topology);
  if (fault.node < topology.hosts())
    entry["switch"].fail("names a host.\nName a switch, or the host's link.");
  for (const LinkId link : topology.links_of(fault.node))
    fault.links.insert(fault.links.end(), {link, topology.link(link).reverse});
}

Rate read_slower_rate(const Setting& setting, const Topology& topology, const std::vector<LinkId>& links) {
  const Rate rate = setting.rate();
  for (const LinkId link : links) {
    if (rate > topology.link(link).rate) {
      setting.fail("is above the {} of {}.\nA fault can only slow a link down.",
                   format_rate(topology.link(link).rate), topology.link_name(link));
    }
  }
  return rate;
}

void read_effect(const Setting& entry, const Topology& topology, Fault& fault) {
  const bool down = entry["down"] && entry["down"].boolean();
  if (int{down} + (entry["rate"] ? 1 : 0) + (entry["loss"] ? 1 : 0) != 1) {
    entry.fail("needs one effect.\nGive `down: true`, a `rate` or a `loss`; use two entries for two.");
  }
  if (down) {
    fault.kind = entry["switch"] ? Fault::Kind::kSwitchDown : Fault::Kind::kLinkDown;
    const Setting reroute = entry["reroute"].or_default("100us");
    fault.reroute = reroute.text() == "never" ? kNever - kTimeZero : reroute.duration();
  } else if (entry["reroute"]) {
    entry["reroute"].fail("has no effect: routing avoids only what is down.\nRemove it.");
  } else if (entry["rate"]) {
    fault.kind = Fault::Kind::kSlow;
    fault.rate = read_slower_rate(entry["rate"], topology, fault.links);
  } else {
    fault.kind = Fault::Kind::kLoss;
    fault.loss = entry["loss"].number(0, 1);
  }
}

void read_host_fault(const Setting& entry, const Topology& topology, Fault& fault) {
  for (const char* key : {"down", "rate", "loss", "reroute"}) {
    if (entry[key])
      entry[key].fail("is for links and switches.\nA host takes `pause: true` or `crash: true`.");
  }
  const bool pauses = entry["pause"] && entry["pause"].boolean();
  if (pauses == (entry["crash"] && entry["crash"].boolean()))
    entry.fail("needs one effect.\nGive `pause: true` or `crash: true`; use two entries for two.");
  if (pauses && !entry["until"] && !entry["for"])
    entry.fail("is a pause without an end.\nGive `until`, or `every` and `for`; or make it a crash.");
  fault.kind = pauses ? Fault::Kind::kPause : Fault::Kind::kLinkDown;
  fault.reroute = kNever - kTimeZero;
  strike_hosts(entry["host"].hosts(topology.hosts()), topology, fault);
}

}  // namespace

void strike_hosts(std::vector<HostId> hosts, const Topology& topology, Fault& fault) {
  fault.hosts = std::move(hosts);
  fault.links.clear();
  if (!fault.is_down()) return;
  for (const HostId host : fault.hosts) {
    for (const LinkId link : topology.links_of(node_of(host)))
      fault.links.insert(fault.links.end(), {link, topology.link(link).reverse});
  }
}

void read_fault(const Setting& entry, const Topology& topology, VirtualTime stop, Fault& fault) {
  fault.from = entry["at"].or_default("0s").time();
  if (fault.from >= stop) entry["at"].fail("is not before `stop`.\nMake it earlier, or stop later.");
  if (entry["until"]) fault.until = entry["until"].time();
  if (fault.until <= fault.from) entry["until"].fail("is not after `at`.\nMake it later, or remove it.");
  if (entry["host"]) return read_host_fault(entry, topology, fault);
  if (fault.links.empty()) read_target(entry, topology, fault);
  read_effect(entry, topology, fault);
}

std::vector<LinkId> read_links(const Setting& name, const Topology& topology) {
  const std::string_view whole = name.text();
  const std::string_view text = whole.substr(0, whole.find('#'));
  const size_t arrow = text.find('>');
  if (arrow == std::string_view::npos || arrow == 0) {
    name.fail("is not a link.\nWrite `tor0>agg0.1` for one direction, or `tor0<>agg0.1` for both.");
  }
  const bool both_ways = text[arrow - 1] == '<';
  const NodeId from = node_named(name, text.substr(0, arrow - both_ways), topology);
  const NodeId to = node_named(name, text.substr(arrow + 1), topology);
  std::vector<LinkId> links = topology.links_between(from, to);
  if (links.empty()) {
    name.fail("is not a link: no cable joins these two.\nOne that exists is {}.",
              topology.link_name(topology.node(from).first_link));
  }
  if (text != whole) {
    const uint64_t number = parse_scaled(whole.substr(text.size() + 1), 1).value_or(0);
    if (number < 1 || number > links.size()) {
      name.fail("names a parallel link that does not exist.\nNumber it from 1 to {}.", links.size());
    }
    links = {links[number - 1]};
  }
  for (size_t i = 0, one_way = links.size(); both_ways && i < one_way; ++i) {
    links.push_back(topology.link(links[i]).reverse);
  }
  return links;
}

std::vector<VirtualTime> routing_changes(const std::vector<Fault>& faults) {
  std::set<VirtualTime> changes;
  for (const Fault& fault : faults) {
    if (fault.reroutes()) changes.insert({fault.from + fault.reroute, fault.until + fault.reroute});
  }
  return {changes.begin(), changes.end()};
}

std::vector<LinkId> links_avoided(const std::vector<Fault>& faults, const Topology& topology,
                                  VirtualTime time, LinkEnd end) {
  const auto is_wanted = [&](LinkId id) {
    const Link& link = topology.link(id);
    return link.from >= topology.hosts() && (link.to < topology.hosts()) == (end == LinkEnd::kHost);
  };
  std::vector<LinkId> links;
  for (const Fault& fault : faults) {
    if (fault.reroutes() && fault.covers(time - fault.reroute)) {
      std::ranges::copy_if(fault.links, std::back_inserter(links), is_wanted);
    }
  }
  std::ranges::sort(links);
  links.erase(std::unique(links.begin(), links.end()), links.end());
  return links;
}

uint32_t most_switches_ever(const std::vector<Fault>& faults, const Topology& topology) {
  uint32_t most = most_switches_on_a_path(topology, {});
  std::set<std::vector<LinkId>> seen;
  for (const VirtualTime time : routing_changes(faults)) {
    if (time >= kNever) break;
    const std::vector<LinkId> down = links_avoided(faults, topology, time);
    if (!down.empty() && seen.insert(down).second)
      most = std::max(most, most_switches_on_a_path(topology, down));
  }
  return most;
}

Rate slowest_rate(const std::vector<Fault>& faults, const Topology& topology, LinkId link, Period during) {
  Rate rate = topology.link(link).rate;
  for (const Fault& fault : faults) {
    if (fault.kind == Fault::Kind::kSlow && fault.rate < rate && fault.from < during.to &&
        fault.until > during.from && std::ranges::count(fault.links, link) != 0)
      rate = fault.rate;
  }
  return rate;
}

}  // namespace slowlight
