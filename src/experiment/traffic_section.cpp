#include "experiment/traffic_section.hpp"

#include <fmt/format.h>

#include "experiment/collective_settings.hpp"
#include "experiment/flow_file.hpp"
#include "experiment/formats/cdf.hpp"
#include "experiment/formats/flow_list.hpp"
#include "experiment/limits.hpp"
#include "experiment/setting.hpp"
#include "experiment/text.hpp"
#include "traffic/generator.hpp"

namespace slowlight {
namespace {

// Above 1 the hosts are offered more than their links carry, which a stress test may want; 50 is a slip for
// 50%.
constexpr double kLoadMax = 4;

double read_load(const Setting& load) {
  if (!load) load.fail("is missing.\nAdd it, as in \"load: 0.5\".");
  if (const double value = parse_number(load.text()).value_or(0); value > kLoadMax && value <= 100)
    load.fail("is {}, but it is a fraction of the link rate, at most {}.\nFor a percentage, write {}%.",
              value, kLoadMax, value);
  return load.number(0, kLoadMax);
}

// A built-in name, one size, or a CDF file.
CdfFile read_points(const Setting& source, const Path& folder) {
  const bool is_file = source.files().is_file(folder / source.text());
  if (auto points = builtin_sizes(lower_case(source.text()))) {
    if (!is_file) return {.points = std::move(*points)};
    source.fail(
        "is {0}, which is both a built-in distribution and a file in {1}.\nWrite ./{0} for the file, or "
        "rename the file.",
        source.text(), folder.string());
  }
  if (!is_file) {
    if (parse_bytes(source.text()) || parse_number(source.text()))
      return {.points = {{static_cast<double>(source.bytes(1, kFlowBytesMax)), 1}}};
    source.fail(
        "is {}, which is neither a built-in distribution nor a file in {}.\nGive a CDF file, one size such "
        "as 64kB, or one of: {}.",
        quoted_text(source.text()), folder.string(), fmt::join(builtin_size_names(), ", "));
  }
  return read_cdf(source.data_file(folder));
}

SizeDistribution read_sizes(const Setting& sizes, const Path& folder) {
  const bool detailed = sizes.is_map();
  if (detailed) sizes.allow_keys({"cdf", "unit", "sampling"});
  const Setting source = detailed ? sizes["cdf"] : sizes;
  CdfFile cdf = read_points(source, folder);
  uint64_t packet_bytes = 0;
  if (detailed && sizes["unit"]) {
    const uint64_t unit_bytes = sizes["unit"].bytes(1, kFlowBytesMax);
    for (CdfPoint& point : cdf.points) point.bytes *= static_cast<double>(unit_bytes);
    if (cdf.dialect != CdfDialect::kPlain) packet_bytes = unit_bytes;
  } else if (cdf.line_with_text != 0) {
    sizes.fail(
        "names a file with text on its line {}, so its sizes may not be in bytes.\n"
        "Set {}.unit, as in \"{}: {{cdf: {}, unit: 1B}}\" for bytes, or 1kB or 1460B for other sizes.",
        cdf.line_with_text, sizes.path(), sizes.key(), source.text());
  } else if (cdf.dialect != CdfDialect::kPlain) {
    sizes.fail(
        "names a file in the form of {}, and the file does not say how large they are.\n"
        "Set {}.unit, as in \"{}: {{cdf: {}, unit: 1460B}}\"; for bytes it is 1B.",
        cdf.dialect == CdfDialect::kPias ? "PIAS, whose sizes count packets"
                                         : "Homa, whose sizes count bytes or packets",
        sizes.path(), sizes.key(), source.text());
  }
  SizeDistribution distribution{.points = std::move(cdf.points), .packet_bytes = packet_bytes};
  if (detailed) {
    distribution.sampling = sizes["sampling"]
                                .or_default(cdf.dialect == CdfDialect::kHoma ? "step" : "linear")
                                .choice<Sampling>({"linear", "step"});
  }
  if (distribution.mean() < 1 || distribution.points.back().bytes > kFlowBytesMax) {
    source.fail(
        "has sizes that average below a byte, or pass the limit of {}.\nCheck its first column and its unit.",
        format_bytes(kFlowBytesMax));
  }
  return distribution;
}

std::optional<BackgroundSettings> read_background(const Setting& section, const Path& folder) {
  if (!section["sizes"] && !section["load"] && !section["zipf"]) return {};
  BackgroundSettings background{.load = read_load(section["load"])};
  if (background.load == 0 && !section["sizes"]) return {};
  if (!section["sizes"]) section["sizes"].fail("is missing.\nAdd it, as in \"sizes: websearch\".");
  background.sizes = read_sizes(section["sizes"], folder);
  if (const Setting zipf = section["zipf"]) {
    zipf.allow_keys({"exponent", "move_every"});
    background.zipf = {zipf["exponent"].or_default("1").number(0, 10),
                       zipf["move_every"] ? zipf["move_every"].positive_duration() : 0s};
  }
  if (background.load == 0) return {};
  return background;
}

std::optional<IncastSettings> read_incast(const Setting& section, uint32_t hosts) {
  if (!section) return {};
  section.allow_keys({"senders", "size", "load", "receiver"});
  IncastSettings incast;
  incast.senders = section["senders"].integer(1, kHostsMax);
  if (incast.senders >= hosts) {
    section["senders"].fail(
        "is {}, but the topology has only {} hosts beside the receiver.\nLower it, or add hosts.",
        incast.senders, hosts - 1);
  }
  incast.bytes = section["size"].bytes(1, kFlowBytesMax);
  if (const Setting receiver = section["receiver"]) {
    const auto named = receiver.hosts(hosts);
    if (named.size() != 1)
      receiver.fail("names {} hosts.\nName one, or remove the key for a random one.", named.size());
    incast.receiver = named[0];
  }
  if (!section["load"]) return incast;
  incast.load = read_load(section["load"]);
  if (incast.load == 0) return {};
  return incast;
}

std::optional<RequestReplySettings> read_request_reply(const Setting& section, const Path& folder) {
  if (!section) return {};
  section.allow_keys({"request", "reply", "load"});
  RequestReplySettings settings{read_sizes(section["request"], folder), read_sizes(section["reply"], folder),
                                read_load(section["load"])};
  if (settings.load == 0) return {};
  return settings;
}

// The flows of a cool-down are told from the others by their start alone.
void measure_only_the_load(const Setting& section, TrafficSettings& traffic) {
  const VirtualTime load_end = time_from_ns(to_ns(traffic.start + traffic.duration));
  const auto is_late = [&](const auto& flows) {
    return flows.start >= load_end && flows.start < traffic.measure_to;
  };
  if (traffic.measure_from >= load_end) {
    section["cool_down"].fail(
        "waits for the measured flows, but the load ends at {}, before any is measured.\nLower "
        "traffic.measure.from, or raise traffic.duration.",
        format_duration(load_end - kTimeZero));
  }
  if (std::ranges::any_of(traffic.listed, is_late) || std::ranges::any_of(traffic.collectives, is_late)) {
    section["cool_down"].fail(
        "begins at {}, but a file or a collective has measured flows that start later.\nRaise "
        "traffic.duration, or set "
        "traffic.measure.to.",
        format_duration(load_end - kTimeZero));
  }
  traffic.measure_to = std::min(traffic.measure_to, load_end);
}

bool names_a_load(const Setting& section) {
  return section["load"] || section["incast"]["load"] || section["request_reply"] ||
         !section["backgrounds"].items().empty();
}

VirtualTime read_start(const Setting& section, const Experiment& experiment, bool has_incast_or_trace) {
  bool is_used = names_a_load(section) || has_incast_or_trace;
  for (const CollectiveKey& known : kCollectiveKeys) {
    for (const Setting& collective : section[known.key].items()) is_used |= !collective["start"];
  }
  if (!is_used) {
    if (section["start"])
      section["start"].fail("does nothing here: all flows have their own start times.\nRemove it.");
    return kTimeZero;
  }
  const VirtualTime start = time_from_ns(to_ns(section["start"].or_default("100us").time()));
  require_before_stop(section["start"], start, experiment);
  return start;
}

void read_schedule(const Setting& section, const Experiment& experiment, TrafficSettings& traffic) {
  const bool has_load = names_a_load(section);
  if (has_load) {
    traffic.duration = section["duration"].positive_duration();
  } else if (section["duration"]) {
    section["duration"].fail("does nothing here: it applies to the patterns that have a load.\nRemove it.");
  }
  if (section["cool_down"]) traffic.cool_down = section["cool_down"].duration();
  if (!has_load && traffic.cool_down > 0s)
    section["cool_down"].fail("does nothing here: it prolongs the patterns that have a load.\nRemove it.");
  traffic.stop = experiment.stop;
  const Setting measure = section["measure"];
  measure.allow_keys({"from", "to"});
  traffic.measure_from = measure["from"].or_default("0s").time();
  if (measure["to"]) traffic.measure_to = measure["to"].time();
  if (traffic.measure_to <= traffic.measure_from)
    measure["to"].fail("is not after traffic.measure.from.\nRaise it, or remove it.");
  if (traffic.cool_down > 0s) measure_only_the_load(section, traffic);
}

void read_reporting(const Setting& section, TrafficSettings& traffic) {
  traffic.export_hpcc = section["export"] && section["export"].choice<size_t>({"hpcc"}) == 0;
  const Setting completion = section["completion"].or_default(traffic.export_hpcc ? "sender" : "receiver");
  traffic.completion = completion.choice<CompletionRule>({"receiver", "sender"});
  if (traffic.export_hpcc && traffic.completion != CompletionRule::kSender) {
    completion.fail(
        "is receiver, but traffic.export asks for HPCC's times, which are taken at the sender.\nSet it to "
        "sender.");
  }
  if (traffic.request_reply && traffic.completion != CompletionRule::kReceiver) {
    completion.fail(
        "is sender, but a request and its reply are timed at the client, which receives the reply.\nSet it "
        "to receiver.");
  }
  traffic.payload = section["payload"].or_default("reused").choice<Payload>({"reused", "fresh"});
}

// `hosts` is ascending, or empty for all.
Rate mean_host_rate(const Topology& topology, const std::vector<HostId>& hosts = {}) {
  __uint128_t sum = 0;
  for (LinkId link = 0; link < topology.first_switch_port(); ++link) {
    if (hosts.empty() || std::ranges::binary_search(hosts, host_of(topology.nic_on(link))))
      sum += topology.link(link).rate.bits_per_second;
  }
  return {static_cast<uint64_t>(sum / (hosts.empty() ? topology.hosts() : hosts.size()))};
}

void read_background_hosts(const Setting& entry, const Topology& topology, BackgroundSettings& background) {
  background.senders = entry["hosts"].or_default("all").hosts(topology.hosts());
  background.receivers = entry["to"] ? entry["to"].hosts(topology.hosts()) : background.senders;
  if (background.senders.size() == 1) std::erase(background.receivers, background.senders[0]);
  if (background.receivers.empty())
    entry["hosts"].fail("names one host, which has nobody to send to.\nName more, or give `to`.");
  background.sender_rate = mean_host_rate(topology, background.senders);
}

// Their classes come last, since a collective's draws depend on the number of its class.
void read_named_backgrounds(const Setting& list, const Path& folder, const Topology& topology,
                            TrafficSettings& traffic) {
  if (list.items().size() > kBackgroundsMax)
    list.fail("has {} entries.\nThe limit is {}.", list.items().size(), kBackgroundsMax);
  for (const Setting& entry : list.items()) {
    entry.allow_keys({"name", "hosts", "to", "sizes", "load", "zipf", "priority"});
    const Setting name = entry["name"];
    const size_t known = traffic.classes.names.size();
    const FlowClass kind = class_named(traffic.classes, name.text(),
                                       [&](const std::string& problem) { name.fail("{}", problem); });
    if (traffic.classes.names.size() == known)
      name.fail("is {}, which is another class.\nGive this background a name of its own.", name.text());
    read_load(entry["load"]);
    if (entry["priority"]) entry["priority"].integer(0, kPriorities - 1);  // its programs take it
    BackgroundSettings background = read_background(entry, folder).value_or(BackgroundSettings{});
    background.kind = kind;
    read_background_hosts(entry, topology, background);
    if (background.load > 0) traffic.named_backgrounds.push_back(std::move(background));
  }
}

// A file's flows are checked as they are read.
void require_routes(const Setting& section, const Topology& topology, const TrafficSettings& traffic) {
  if (topology.islands() == 1) return;
  const auto require_route = [&](NicId from, NicId to, std::string_view remedy) {
    if (host_of(from) == host_of(to) || topology.connects(from, to)) return;
    section.fail("has flows from {} to {}, but no route joins their planes.\n{}", topology.nic_name(from),
                 topology.nic_name(to), remedy);
  };
  for (LinkId link = 0; traffic.duration > 0s && link < topology.first_switch_port(); ++link) {
    const NicId nic = topology.nic_on(link);
    require_route(
        nic_of(0, index_of(nic)), nic,
        "A load uses every NIC. Link the NICs of each index together, or list the flows in a file.");
  }
  TrafficSettings fixed{.seed = traffic.seed,
                        .hosts = traffic.hosts,
                        .nics = traffic.nics,
                        .collectives = traffic.collectives,
                        .classes = traffic.classes};
  if (traffic.incast && traffic.incast->load == 0) fixed.incast = traffic.incast;
  for (CollectiveSettings& collective : fixed.collectives) collective.iterations = 1;
  for_each_flow(fixed, [&](const Flow& flow) {
    require_route(flow.src, flow.dst,
                  "Keep each pattern within one plane, as a collective does with nics: 0.");
  });
}

}  // namespace

TrafficSettings read_traffic_section(const Setting& section, const Experiment& experiment,
                                     const Topology& topology) {
  section.allow_keys({"sizes",
                      "load",
                      "zipf",
                      "backgrounds",
                      "incast",
                      "request_reply",
                      "permutation",
                      "all_to_all",
                      "ring_all_reduce",
                      "all_gather",
                      "reduce_scatter",
                      "tree_all_reduce",
                      "halving_doubling_all_reduce",
                      "training_step",
                      "file",
                      "ranks",
                      "process_groups",
                      "start_unit",
                      "packet_size",
                      "ignore_columns",
                      "start",
                      "duration",
                      "cool_down",
                      "measure",
                      "completion",
                      "payload",
                      "export"});
  const uint32_t hosts = experiment.topology.hosts();
  if (hosts < 2) section.fail("needs two hosts, but the topology has one.\nAdd hosts.");
  TrafficSettings traffic{.seed = experiment.seed,
                          .hosts = hosts,
                          .host_rate = mean_host_rate(topology),
                          .nics = NicChoice(topology)};
  traffic.background = read_background(section, experiment.folder);
  traffic.incast = read_incast(section["incast"], hosts);
  traffic.request_reply = read_request_reply(section["request_reply"], experiment.folder);
  FlowFileSetting file(section, experiment, topology);
  traffic.start = read_start(section, experiment, traffic.incast || file.is_trace());
  std::move(file).read(traffic);
  read_collectives(section, experiment, topology, traffic);
  read_named_backgrounds(section["backgrounds"], experiment.folder, topology, traffic);
  read_schedule(section, experiment, traffic);
  read_reporting(section, traffic);

  const double flows = expected_flows(traffic);
  if (flows == 0)
    section.fail("makes no flow.\nGive it sizes and a load, a pattern such as permutation, or a file.");
  if (flows > kFlowsMax)
    section.fail(
        "makes about {:.0f} flows, but the limit is {}.\nLower the duration, the load or the number of "
        "hosts. For a collective, lower its iterations, or raise a tree's chunk.",
        flows, kFlowsMax);
  require_routes(section, topology, traffic);
  number_waits_by_id(traffic);
  return traffic;
}

}  // namespace slowlight
