// No table shows more than a link can carry, and the tables that measure the same bytes agree.
#include <algorithm>
#include <map>

#include "verify/checks.hpp"
#include "verify/record.hpp"
#include "verify/settings.hpp"

namespace slowlight::verify {
namespace {

// A packet's bytes are shared out among intervals in whole numbers, which can add one at each edge, for each
// NIC.
constexpr int64_t kRoundingBytes = 2;

constexpr int64_t kFramingBytes = 38;
constexpr int64_t kWireBytesMin = 84;

struct Span {
  int64_t from_ps = 0;
  int64_t to_ps = 0;

  int64_t length_ps() const { return to_ps - from_ps; }
};

class Rates {
 public:
  explicit Rates(const Record& record) : record_(record), settings_(record.folder) {}

  std::string check() {
    const std::string totals = check_totals();
    if (record_.results.has("loads.csv")) check_loads();
    if (record_.results.has("ports.csv")) check_ports();
    if (record_.results.has("goodput.csv")) check_goodput();
    if (settings_.at("measure.tcp").IsScalar() || settings_.at("measure.tcp").IsSequence()) check_tcp();
    return fmt::format("{}, and {} measured intervals", totals, rows_);
  }

  std::string check_totals() const {
    for (const LinkRow& link : record_.links) {
      if (link.received.packets * kWireBytesMin <= bytes_in(link.rate_bps, latest_end_ps_)) continue;
      throw BadRecord("the link from {} to {} carried more packets than its rate allows",
                      record_.node_names[link.from], record_.node_names[link.to]);
    }
    for (size_t id = 0; id < record_.hosts.size(); ++id) {
      const HostRow& host = record_.hosts[id];
      if (host.bytes_delivered + host.delivered * kFramingBytes >
          bytes_in(record_.host_rate_bps(id), latest_end_ps_))
        throw BadRecord("h{} was delivered more bytes than its link's rate allows", id);
    }
    return fmt::format("the totals of {} links", record_.links.size());
  }

 private:
  // What is left of the interval that starts there. The run's end is taken as late as it can be.
  Span part_of(const TableReader& row) const {
    const int64_t start_ps = row.integer(0) * 1000;
    const Span part{std::max(start_ps, window_.from_ps),
                    std::min({start_ps + interval_ps_, window_.to_ps, latest_end_ps_})};
    row.expect(start_ps % interval_ps_ == 0 && part.length_ps() > 0,
               "the interval is not one that was measured");
    return part;
  }

  void check_loads() {
    loads_ = record_.rules.read_loads(record_);
    load_.from_ps = record_.summary.json.at("flows").at("load_from_ns").get<int64_t>() * 1000;
    load_.to_ps =
        std::min(std::min(record_.rules.load_to_ns(record_.summary), record_.summary.virtual_ns + 1) * 1000,
                 latest_end_ps_);
    for (size_t host = 0; host < loads_.size(); ++host) {
      if (loads_[host].goodput >
          bytes_in(record_.host_rate_bps(host), std::max<int64_t>(load_.length_ps(), 0)) + rounding_bytes_)
        throw BadRecord("loads.csv gives h{} more goodput than its link's rate allows", host);
      if (std::max(loads_[host].goodput, loads_[host].run_goodput) > record_.hosts[host].payload_delivered())
        throw BadRecord("loads.csv gives h{} more goodput than it was delivered", host);
    }
  }

  void check_ports() {
    struct Port {
      const LinkRow* link;
      int64_t packets = 0;
    };
    std::map<std::string, Port, std::less<>> ports;
    for (const LinkRow& link : record_.links) {
      const std::string ends = record_.node_names[link.from] + '>' + record_.node_names[link.to];
      std::string name = ends;
      for (int parallel = 2; !ports.emplace(name, Port{&link}).second; ++parallel)
        name = fmt::format("{}#{}", ends, parallel);
    }
    for (TableReader row(record_.folder / "ports.csv", "start_ns,port,utilization,bytes,packets"); row.next();
         ++rows_) {
      const auto found = ports.find(row.text(1));
      row.expect(found != ports.end(), "there is no port {}", row.text(1));
      auto& [link, packets] = found->second;
      row.expect(row.real(2) >= 0 && row.real(2) <= 1, "the port was busy for more than all the time");
      // It counts the packets that were begun, of which the last may end later.
      const int64_t before_last = row.integer(3) + (row.integer(4) - 1) * kFramingBytes - mtu_;
      row.expect(before_last <= bytes_in(link->rate_bps, part_of(row).length_ps()),
                 "the port sent faster than its link's rate");
      packets += row.integer(4);
      row.expect(packets <= link->sent.packets, "the port has sent more packets than its link carried");
    }
  }

  void check_goodput() {
    struct Host {
      int64_t start_ns = -1;  // of its latest interval
      int64_t in_interval = 0;
      int64_t total = 0;
      int64_t within_load = 0;  // in the intervals that lie wholly in the load's period
      int64_t touching_load = 0;
      bool has_unknown = false;
    };
    std::vector<Host> hosts(record_.hosts.size());
    TableReader row(record_.folder / "goodput.csv", "start_ns,src,dst,protocol,src_port,dst_port,bytes,gbps");
    for (; row.next(); ++rows_) {
      const uint64_t id = row.integer(2);
      row.expect(id < hosts.size(), "there is no such host");
      Host& host = hosts[id];
      const Span part = part_of(row);
      row.expect(row.integer(0) >= host.start_ns, "the interval is out of order");
      if (std::exchange(host.start_ns, row.integer(0)) != row.integer(0)) host.in_interval = 0;
      if (row.text(6).empty() && row.text(7).empty()) {
        host.has_unknown = true;
        continue;
      }
      const int64_t bytes = row.integer(6);
      host.in_interval += bytes;
      row.expect(host.in_interval <= bytes_in(record_.host_rate_bps(id), part.length_ps()) + rounding_bytes_,
                 "h{} has more goodput than its link's rate allows", id);
      const double length_ps = 8000 * static_cast<double>(bytes) / row.real(7);
      const double doubt_ps = (part.to_ps == latest_end_ps_ ? 1000 : 0) + length_ps * 1e-5;
      row.expect(std::abs(length_ps - static_cast<double>(part.length_ps())) <= doubt_ps,
                 "gbps is not the bytes over the {} ns that were measured", part.length_ps() / 1000);
      host.total += bytes;
      row.expect(host.total <= record_.hosts[id].payload_delivered(),
                 "h{} has more goodput than it was delivered", id);
      if (!record_.rules.is_in_loads(row.integer(3))) continue;
      if (part.from_ps >= load_.from_ps && part.to_ps <= load_.to_ps) host.within_load += bytes;
      if (part.to_ps > load_.from_ps && part.from_ps < load_.to_ps) host.touching_load += bytes;
    }
    const bool covers_load = window_.from_ps <= load_.from_ps && window_.to_ps >= load_.to_ps;
    for (size_t id = 0; id < loads_.size(); ++id) {
      const Host& host = hosts[id];
      // Of a player's datagrams the table has only what was new.
      const bool is_sifted = record_.results.has(fmt::format("hosts/h{}/new_bytes.csv", id));
      if (loads_[id].goodput < host.within_load ||
          (covers_load && host.total > 0 && !host.has_unknown &&
           loads_[id].goodput - (is_sifted ? loads_[id].run_opaque : 0) > host.touching_load))
        throw BadRecord("goodput.csv and loads.csv disagree on the goodput of h{}", id);
    }
  }

  void check_tcp() const {
    TableReader row(record_.folder / "tcp.csv",
                    "time_ns,src,dst,src_port,dst_port,cwnd_bytes,ssthresh_bytes,in_flight_bytes,rtt_ns");
    for (int64_t last_ns = window_.from_ps / 1000; row.next(); last_ns = row.integer(0)) {
      row.expect(
          row.integer(0) >= last_ns && row.integer(0) <= std::min(window_.to_ps, latest_end_ps_) / 1000,
          "the time is out of order, or was not measured");
      const uint64_t source = row.integer(1), destination = row.integer(2);
      row.expect(source < record_.hosts.size() && destination < record_.hosts.size(),
                 "there is no such host");
      const int64_t one_way_ps = record_.host_latency_ps(source) + record_.host_latency_ps(destination);
      row.expect(row.integer(8) >= 2 * one_way_ps / 1000,
                 "the round trip is shorter than its hosts' links allow");
      row.expect(row.integer(7) <= record_.hosts[source].sent * mtu_,
                 "more is in flight than its host ever sent");
    }
  }

  const Record& record_;
  const Settings settings_;
  const int64_t latest_end_ps_ = record_.end_ps() + 999;
  const int64_t interval_ps_ = std::max<int64_t>(settings_.time_ps("measure.interval").value_or(0), 1);
  const Span window_{settings_.time_ps("measure.from").value_or(0),
                     settings_.time_ps("measure.to").value_or(INT64_MAX)};
  const int64_t mtu_ = quantity(settings_.at("topology.mtu"));
  const int64_t rounding_bytes_ = kRoundingBytes * static_cast<int64_t>(record_.host_nics);
  std::vector<LoadRow> loads_;
  Span load_;
  int64_t rows_ = 0;
};

}  // namespace

std::string check_total_rates(const Record& record) { return Rates(record).check_totals(); }
std::string Rules::check_rates(const Record& record) const { return Rates(record).check(); }

}  // namespace slowlight::verify
