#include "traffic/traffic.hpp"

#include <fmt/compile.h>

#include <array>

#include "base/addresses.hpp"
#include "traffic/generator.hpp"

namespace slowlight {

Traffic::Traffic(const TrafficSettings& settings, const Path& folder)
    : settings_(settings),
      wait_columns_(settings.nics.host_nics() > 1 ? WaitColumns::kCount : settings.wait_columns()),
      flows_(settings.hosts, folder),
      reports_due_(settings.hosts) {}

Traffic::Traffic(const TrafficSettings& settings, std::span<const HostId> hosts, const Path& folder)
    : Traffic(settings, folder) {
  std::vector<bool> wanted(settings.hosts);
  for (HostId host : hosts) wanted[host] = true;
  for_each_flow(settings, [&](const Flow& flow) {
    if (wanted[host_of(flow.src)]) add(host_of(flow.src), flow);
    if (wanted[host_of(flow.dst)] && !flow.is_inside()) add(host_of(flow.dst), flow);
  });
  seal();
}

void Traffic::add(HostId host, const Flow& flow) {
  flows_.append(host, flow);
  if (reporter(flow, settings_.completion) == host) reports_due_[host] += settings_.awaits(flow);
}

std::optional<size_t> Traffic::find(HostId host, uint64_t id) const {
  for (size_t low = 0, high = flows_.size(host); low < high;) {
    const size_t middle = (low + high) / 2;
    const FlowId found = flow(host, middle).id;
    if (found == id) return middle;
    std::tie(low, high) = found < id ? std::pair(middle + 1, high) : std::pair(low, middle);
  }
  return {};
}

std::string Traffic::flows_csv(HostId host, const PathOf& path_of) const {
  constexpr std::array kWaitHeaders = {"", ",after", ",after,delay_ns", ",after,delay_ns,after_count"};
  fmt::memory_buffer csv;
  const fmt::appender out(csv);
  fmt::format_to(out, "flow,src,dst,dst_address,bytes,start_ns,class{}{}\n",
                 kWaitHeaders[static_cast<size_t>(wait_columns_)],
                 path_of ? ",src_nic,dst_nic,src_address,rtt_ns,switches" : "");
  for (size_t position = 0; position < flows_.size(host); ++position) {
    const Flow& flow = flows_.at(host, position);
    fmt::format_to(out, FMT_COMPILE("{},{},{},{},{},{},{}"), flow.id, host_of(flow.src).number,
                   host_of(flow.dst).number, address_text(flow.dst), flow.bytes, clock_ns(flow.start),
                   settings_.classes.name_of(flow.kind));
    if (wait_columns_ != WaitColumns::kNone) {
      const Waits waits = settings_.waits_of(flow);
      fmt::format_to(out, ",{}", fmt::join(waits.after, " "));
      if (wait_columns_ >= WaitColumns::kDelay) fmt::format_to(out, FMT_COMPILE(",{}"), to_ns(waits.delay));
      if (wait_columns_ >= WaitColumns::kCount) fmt::format_to(out, FMT_COMPILE(",{}"), waits.needed());
    }
    if (path_of) {
      const FlowPath path = path_of(flow);
      fmt::format_to(out, FMT_COMPILE(",{},{},{},{},{}"), index_of(flow.src), index_of(flow.dst),
                     address_text(flow.src), path.rtt_ns, path.switches);
    }
    csv.push_back('\n');
  }
  return fmt::to_string(csv);
}

std::string address_text(NicId nic) {
  const uint32_t address = nic_address(nic);
  return fmt::format(FMT_COMPILE("{}.{}.{}.{}"), address >> 24, address >> 16 & 255, address >> 8 & 255,
                     address & 255);
}

}  // namespace slowlight
