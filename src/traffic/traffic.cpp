#include "traffic/traffic.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/addresses.hpp"
#include "base/rows.hpp"
#include "base/side_by_side.hpp"
#include "traffic/generator.hpp"
#include "traffic/packed_flows.hpp"

namespace slowlight {
namespace {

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
  // Each part takes a pass over all flows, so none is less than an eighth of them, unless they take seconds.
  const double flows = expected_flows(settings);
  const double parts = std::max(std::min(flows / 50'000, 8.0), std::min(flows / 2'000'000, 16.0)) *
                       static_cast<double>(hosts.size()) / settings.hosts;
  while (flows_.size() < std::min(static_cast<size_t>(parts), busy_threads()))
    flows_.emplace_back(settings.hosts, folder);
  for (size_t index = 0; index < parts_.size(); ++index) parts_[index] = index % flows_.size();
  side_by_side(flows_.size(), [&](size_t part) {
    std::vector<HostId> own;
    std::ranges::copy_if(hosts, back_inserter(own), [&](HostId host) { return part_of(host) == part; });
    if (own.empty()) return;
    for_each_flow_of(settings, own, [&](HostId host, const Flow& flow) {
      add(host, flow, flow.origin == FlowOrigin::kFile && !settings.waits_of(flow).empty());
    });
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
    if (flow.origin == FlowOrigin::kFile) {
      const char* const begin = packed.data();
      take_waits(packed, waits);
      waits_.append_all(host, {begin, packed.data()});
    }
    add(host, flow, !waits.empty());
  }
}

void Traffic::seal() {
  side_by_side(flows_.size(), [&](size_t part) { flows_[part].seal(); });
  waits_.seal();
  computations_.seal();
}

void Traffic::check(size_t threads) const {
  side_by_side(
      flows_.size(), [&](size_t part) { flows_[part].check(); }, threads);
}

void Traffic::add(HostId host, const Flow& flow, bool has_listed_waits) {
  const bool waits = flow.origin == FlowOrigin::kFile ? has_listed_waits : flow.after != kNoFlow;
  flows_[part_of(host)].append(host, flow, waits);
  reports_due_[host] += int{reporter(flow, settings_.completion) == host} & int{settings_.awaits(flow)};
}

std::optional<size_t> Traffic::find(HostId host, uint64_t id, size_t near) const {
  const FlowLists& lists = flows_[part_of(host)];
  const size_t count = lists.size(host);
  size_t low = std::min(near, count), high = low;
  for (size_t step = 2; low != 0 && lists.id_at(host, low - 1) >= id; step *= 2)
    high = std::exchange(low, low - std::min(step, low));
  for (size_t step = 2; high != count && lists.id_at(host, high) <= id; step *= 2)
    low = std::exchange(high, std::min(high + step, count));
  while (low < high) {
    const size_t middle = (low + high) / 2;
    const FlowId found = lists.id_at(host, middle);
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
  for_each_flow(host, [&](const Flow& flow) {
    if (flow.origin != FlowOrigin::kFile) {
      waits.clear();
    } else if (settings_.is_fetched()) {
      take_waits(unread, waits);
    } else {
      settings_.listed_waits.get(flow.id, waits);
    }
    visit(flow, waits);
  });
}

void Traffic::flows_csv(HostId host, const ListForm& form, size_t first,
                        const std::function<bool(ByteView)>& take) const {
  const bool names_nics = form.path_of && settings_.nics.host_nics() > 1;
  // Players of lists without waits were promised these columns before those of the NICs.
  const bool has_blank_waits = settings_.nics.host_nics() > 1 && !has_waits_;
  if (first == 0 && !take(fmt::format("flow,src,dst,dst_address,bytes,start_ns,class{}{}\n",
                                      has_blank_waits ? ",after,delay_ns,after_count" : "",
                                      names_nics ? ",src_nic,dst_nic,src_address,rtt_ns,switches" : "")))
    return;
  Rows rows;
  const auto add_row = [&](const ListedFlow& listed) {
    const Flow& flow = listed.flow;
    if (!form.left_out.empty() && form.left_out[static_cast<size_t>(flow.kind)]) return;
    const auto add = [&](auto... last) {
      rows.add(flow.id, host_of(flow.src), host_of(flow.dst), Rows::Dotted{nic_address(flow.dst)}, flow.bytes,
               listed.waits ? std::nullopt : std::optional(clock_ns(flow.start)),
               settings_.classes.name_of(flow.kind), last...);
    };
    const auto add_with_nics = [&](auto... blanks) {
      if (!names_nics) return add(blanks...);
      const FlowPath path = form.path_of(flow);
      add(blanks..., index_of(flow.src), index_of(flow.dst), Rows::Dotted{nic_address(flow.src)}, path.rtt_ns,
          path.switches);
    };
    has_blank_waits ? add_with_nics(ByteView(",0,0")) : add_with_nics();
  };
  const FlowLists& lists = flows_[part_of(host)];
  std::array<ListedFlow, FlowLists::kPieceFlows> room;
  for (size_t position = (std::max<size_t>(first, 1) - 1) * room.size(); position < lists.size(host);
       position += room.size()) {
    rows.clear();
    std::ranges::for_each(lists.piece_from(host, position, room), add_row);
    if (!take(rows.text())) return;
  }
}

std::string address_text(NicId nic) {
  Rows row;
  row.add(Rows::Dotted{nic_address(nic)});
  return std::string(row.text().substr(0, row.text().size() - 1));
}

}  // namespace slowlight
