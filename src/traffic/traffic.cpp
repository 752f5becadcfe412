#include "traffic/traffic.hpp"

#include <fmt/compile.h>

#include <array>
#include <utility>

#include "base/addresses.hpp"
#include "base/side_by_side.hpp"
#include "traffic/generator.hpp"
#include "traffic/packed_flows.hpp"
#include "traffic/plain_waits.hpp"

namespace slowlight {
namespace {

char* put_address(char* out, NicId nic) {
  const uint32_t address = nic_address(nic);
  return fmt::format_to(out, FMT_COMPILE("{}.{}.{}.{}"), address >> 24, address >> 16 & 255,
                        address >> 8 & 255, address & 255);
}

// fmt is several times as fast into a plain array.
char* put_waits(char* out, const Waits& waits, WaitColumns columns) {
  if (columns >= WaitColumns::kAfter) *out++ = ',';
  for (const FlowId& id : waits.after) {
    if (&id != waits.after.data()) *out++ = ' ';
    out = fmt::format_to(out, FMT_COMPILE("{}"), id);
  }
  const bool has_entry = waits.entry != kNoFlow;
  if (has_entry) out = fmt::format_to(out, FMT_COMPILE(" 0{}"), waits.entry);
  if (columns >= WaitColumns::kDelay) out = fmt::format_to(out, FMT_COMPILE(",{}"), to_ns(waits.delay));
  if (columns >= WaitColumns::kCount)
    out = fmt::format_to(out, FMT_COMPILE(",{}"), waits.needed() + has_entry);
  return out;
}

char* put_timing(char* out, const Waits& waits) {
  out = fmt::format_to(out, FMT_COMPILE("@{}"), waits.span ? to_ns(*waits.span) : -1);
  for (const Duration lead : waits.leads) out = fmt::format_to(out, FMT_COMPILE(" {}"), to_ns(lead));
  return out;
}

}  // namespace

Traffic::Traffic(const TrafficSettings& settings, const Path& folder)
    : settings_(settings),
      folder_(folder),
      wait_columns_(settings.nics.host_nics() > 1 ? WaitColumns::kCount : settings.wait_columns()),
      waits_(settings.is_fetched() ? settings.hosts : 0, folder),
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
  seal();
}

void pack_flows_of(const TrafficSettings& settings, std::span<const HostId> hosts, DiskBytes& lists) {
  Bytes packed;
  Waits waits;
  for_each_flow_of(settings, hosts, [&](HostId host, const Flow& flow) {
    packed.clear();
    pack_flow(packed, flow);
    if (flow.origin == FlowOrigin::kFile) {
      settings.listed_waits.get(flow.id, waits);
      pack_waits(packed, flow.id, waits);
    }
    lists.append_all(host - hosts.front(), packed);
  });
}

void Traffic::add_packed(HostId host, ByteView packed) {
  for (Waits waits; !packed.empty();) {
    const Flow flow = take_flow(packed);
    add(host, flow);
    if (flow.origin != FlowOrigin::kFile) continue;
    const char* const begin = packed.data();
    take_waits(packed, flow.id, waits);
    waits_.append_all(host, {begin, packed.data()});
  }
}

void Traffic::seal() {
  for (DiskLists<Flow>& part : flows_) part.seal();
  waits_.seal();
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

HeldBytes Traffic::flows_csv(HostId host, const ListForm& form) const {
  const auto& [path_of, left_out, is_exact] = form;
  const bool names_nics = path_of && settings_.nics.host_nics() > 1;
  const bool has_timing =
      is_exact &&
      (settings_.has_timing() || std::ranges::any_of(settings_.collectives, &CollectiveSettings::has_leads));
  const WaitColumns columns = has_timing ? WaitColumns::kCount : wait_columns_;
  constexpr std::array kWaitHeaders = {"", ",after", ",after,delay_ns", ",after,delay_ns,after_count"};
  constexpr size_t kNumbersBytesMax = 288, kIdBytesMax = 32;  // with its lead
  const auto csv = std::make_shared<ScratchFile>(folder_);
  csv->append(fmt::format(
      "flow,src,dst,dst_address,bytes,start_ns,class{}{}{}\n", kWaitHeaders[static_cast<size_t>(columns)],
      names_nics ? ",src_nic,dst_nic,src_address,rtt_ns,switches" : "", has_timing ? ",timing" : ""));
  Bytes fetched_waits;
  if (settings_.is_fetched()) waits_.copy(host, 0, waits_.size(host), fetched_waits);
  ByteView unread = fetched_waits;
  Waits waits;
  std::vector<char> row;
  for (size_t position = 0; position < flow_count(host); ++position) {
    const Flow& flow = this->flow(host, position);
    if (flow.origin == FlowOrigin::kFile && settings_.is_fetched()) {
      take_waits(unread, flow.id, waits);
    } else {
      waits = settings_.waits_of(flow);
    }
    if (!left_out.empty() && left_out[static_cast<size_t>(flow.kind)]) continue;
    if (waits.entry != kNoFlow && !is_exact) {
      waits = plain_waits(settings_.collective_of(flow), flow, std::move(waits), [&] {
        const double nic_bps =
            static_cast<double>(settings_.host_rate.bits_per_second) / settings_.nics.host_nics();
        return form.path_of ? static_cast<double>(form.path_of(flow).rtt_ns) * nic_bps / 8e9 : 0;
      });
    }
    const std::string_view kind = settings_.classes.name_of(flow.kind);
    row.resize(std::max(row.size(), kNumbersBytesMax + kind.size() + kIdBytesMax * waits.after.size()));
    char* out = fmt::format_to(row.data(), FMT_COMPILE("{},{},{},"), flow.id, host_of(flow.src).number,
                               host_of(flow.dst).number);
    out = fmt::format_to(put_address(out, flow.dst), FMT_COMPILE(",{},{},{}"), flow.bytes,
                         clock_ns(flow.start), kind);
    out = put_waits(out, waits, columns);
    if (names_nics) {
      const FlowPath path = path_of(flow);
      out = fmt::format_to(out, FMT_COMPILE(",{},{},"), index_of(flow.src), index_of(flow.dst));
      out = fmt::format_to(put_address(out, flow.src), FMT_COMPILE(",{},{}"), path.rtt_ns, path.switches);
    }
    if (has_timing) *out++ = ',';
    if (has_timing && (settings_.has_timing() || waits.has_timing())) out = put_timing(out, waits);
    *out++ = '\n';
    csv->append({row.data(), out});
  }
  csv->seal();
  return {{csv->data(), csv->size()}, csv};
}

std::string address_text(NicId nic) {
  std::array<char, 16> text{};
  return {text.data(), put_address(text.data(), nic)};
}

}  // namespace slowlight
