#include "traffic/traffic.hpp"

#include <fmt/compile.h>

#include <array>
#include <utility>

#include "base/addresses.hpp"
#include "base/side_by_side.hpp"
#include "traffic/generator.hpp"
#include "traffic/packed_flows.hpp"

namespace slowlight {
namespace {

char* put_address(char* out, NicId nic) {
  const uint32_t address = nic_address(nic);
  return fmt::format_to(out, FMT_COMPILE("{}.{}.{}.{}"), address >> 24, address >> 16 & 255,
                        address >> 8 & 255, address & 255);
}

// Calls `append(host, packed)` for each computation of these hosts, in order.
void pack_computations(const TrafficSettings& settings, std::span<const HostId> hosts, const auto& append) {
  if (settings.computations.all.empty()) return;
  std::vector<bool> is_wanted(settings.hosts);
  for (const HostId host : hosts) is_wanted[host] = true;
  Bytes packed;
  Waits waits;
  for (uint32_t number = 0; number < settings.computations.all.size(); ++number) {
    const Computation& computation = settings.computations.all[number];
    if (!is_wanted[host_of(computation.nic)]) continue;
    packed.clear();
    pack_computation(packed, {number, computation});
    settings.computations.waits.get(number, waits);
    pack_waits(packed, waits);
    append(host_of(computation.nic), packed);
  }
}

}  // namespace

Traffic::Traffic(const TrafficSettings& settings, const Path& folder)
    : settings_(settings),
      folder_(folder),
      waits_(settings.is_fetched() ? settings.hosts : 0, folder),
      has_computations_(settings.is_fetched() || !settings.computations.all.empty()),
      computations_(has_computations_ ? settings.hosts : 0, folder),
      reports_due_(settings.hosts) {
  flows_.emplace_back(settings.hosts, folder);
}

Traffic::Traffic(const TrafficSettings& settings, std::span<const HostId> hosts, const Path& folder)
    : Traffic(settings, folder) {
  // Each part takes a pass over all flows, so none is less than an eighth of them.
  constexpr double kPartFlowsMin = 50'000, kPartsMax = 8;
  const double parts = std::min(expected_flows(settings) / kPartFlowsMin, kPartsMax) *
                       static_cast<double>(hosts.size()) / settings.hosts;
  while (flows_.size() < std::min(static_cast<size_t>(parts), busy_threads()))
    flows_.emplace_back(settings.hosts, folder);
  side_by_side(flows_.size(), [&](size_t part) {
    std::vector<HostId> own;
    std::ranges::copy_if(hosts, back_inserter(own), [&](HostId host) { return part_of(host) == part; });
    if (!own.empty())
      for_each_flow_of(settings, own, [this](HostId host, const Flow& flow) { add(host, flow); });
  });
  pack_computations(settings, hosts, [&](HostId host, ByteView packed) { add_packed(host, packed); });
  seal();
}

void pack_flows_of(const TrafficSettings& settings, std::span<const HostId> hosts, DiskBytes& lists) {
  pack_computations(settings, hosts,
                    [&](HostId host, ByteView packed) { lists.append_all(host - hosts.front(), packed); });
  Bytes packed;
  Waits waits;
  for_each_flow_of(settings, hosts, [&](HostId host, const Flow& flow) {
    packed.clear();
    pack_flow(packed, flow);
    if (flow.origin == FlowOrigin::kFile) {
      settings.listed_waits.get(flow.id, waits);
      pack_waits(packed, waits);
    }
    lists.append_all(host - hosts.front(), packed);
  });
}

void Traffic::add_packed(HostId host, ByteView packed) {
  Waits waits;
  const char* const first = packed.data();
  for (; starts_with_computation(packed); take_waits(packed, waits))
    reports_due_[host] += take_computation(packed).computation.ends_job;
  if (packed.data() != first) computations_.append_all(host, {first, packed.data()});
  while (!packed.empty()) {
    const Flow flow = take_flow(packed);
    add(host, flow);
    if (flow.origin != FlowOrigin::kFile) continue;
    const char* const begin = packed.data();
    take_waits(packed, waits);
    waits_.append_all(host, {begin, packed.data()});
  }
}

void Traffic::seal() {
  for (DiskLists<Flow>& part : flows_) part.seal();
  waits_.seal();
  computations_.seal();
}

void Traffic::add(HostId host, const Flow& flow) {
  flows_[part_of(host)].append(host, flow);
  if (reporter(flow, settings_.completion) == host) reports_due_[host] += settings_.awaits(flow);
}

std::optional<size_t> Traffic::find(HostId host, uint64_t id, size_t near) const {
  const size_t count = flow_count(host);
  size_t low = std::min(near, count), high = low;
  for (size_t step = 2; low != 0 && flow(host, low - 1).id >= id; step *= 2)
    high = std::exchange(low, low - std::min(step, low));
  for (size_t step = 2; high != count && flow(host, high).id <= id; step *= 2)
    low = std::exchange(high, std::min(high + step, count));
  while (low < high) {
    const size_t middle = (low + high) / 2;
    const FlowId found = flow(host, middle).id;
    if (found == id) return middle;
    std::tie(low, high) = found < id ? std::pair(middle + 1, high) : std::pair(low, middle);
  }
  return {};
}

void Traffic::for_each_listed(HostId host,
                              const std::function<void(const Flow&, const Waits&)>& visit) const {
  Bytes fetched;
  if (settings_.is_fetched()) waits_.copy(host, 0, waits_.size(host), fetched);
  ByteView unread = fetched;
  Waits waits;
  for (size_t position = 0; position < flow_count(host); ++position) {
    const Flow& flow = this->flow(host, position);
    if (flow.origin != FlowOrigin::kFile) {
      waits.clear();
    } else if (settings_.is_fetched()) {
      take_waits(unread, waits);
    } else {
      settings_.listed_waits.get(flow.id, waits);
    }
    visit(flow, waits);
  }
}

HeldBytes Traffic::flows_csv(HostId host, const ListForm& form) const {
  const bool names_nics = form.path_of && settings_.nics.host_nics() > 1;
  // Players of lists without waits were promised these columns before those of the NICs.
  const bool has_blank_waits = settings_.nics.host_nics() > 1 && !has_waits_;
  constexpr size_t kNumbersBytesMax = 288;
  const auto csv = std::make_shared<ScratchFile>(folder_);
  csv->append(fmt::format("flow,src,dst,dst_address,bytes,start_ns,class{}{}\n",
                          has_blank_waits ? ",after,delay_ns,after_count" : "",
                          names_nics ? ",src_nic,dst_nic,src_address,rtt_ns,switches" : ""));
  std::vector<char> row;  // fmt is several times as fast into a plain array
  for_each_listed(host, [&](const Flow& flow, const Waits& listed_waits) {
    if (!form.left_out.empty() && form.left_out[static_cast<size_t>(flow.kind)]) return;
    const std::string_view kind = settings_.classes.name_of(flow.kind);
    row.resize(std::max(row.size(), kNumbersBytesMax + kind.size()));
    char* out = fmt::format_to(row.data(), FMT_COMPILE("{},{},{},"), flow.id, host_of(flow.src).number,
                               host_of(flow.dst).number);
    out = fmt::format_to(put_address(out, flow.dst), FMT_COMPILE(",{},"), flow.bytes);
    if (flow.origin == FlowOrigin::kFile ? listed_waits.empty() : flow.after == kNoFlow)
      out = fmt::format_to(out, FMT_COMPILE("{}"), clock_ns(flow.start));
    out = fmt::format_to(out, FMT_COMPILE(",{}{}"), kind, has_blank_waits ? ",,0,0" : "");
    if (names_nics) {
      const FlowPath path = form.path_of(flow);
      out = fmt::format_to(out, FMT_COMPILE(",{},{},"), index_of(flow.src), index_of(flow.dst));
      out = fmt::format_to(put_address(out, flow.src), FMT_COMPILE(",{},{}"), path.rtt_ns, path.switches);
    }
    *out++ = '\n';
    csv->append({row.data(), out});
  });
  csv->seal();
  return {{csv->data(), csv->size()}, csv};
}

std::string address_text(NicId nic) {
  std::array<char, 16> text{};
  return {text.data(), put_address(text.data(), nic)};
}

}  // namespace slowlight
