#include "sync/form_keeper.hpp"

#include <cereal/types/utility.hpp>

#include "base/codec.hpp"

namespace slowlight {
namespace {

// Bytes are rounded up to this, which makes most numbers one byte long.
constexpr uint64_t kCensusUnitBytes = 1024;

Bytes write_census(const Census& census) {
  Bytes out;
  for (const VirtualTime reached : census.reached)
    transport::put_number(out, to_ps(std::min(reached, kNever)));
  transport::put_number(out, census.unrouted_lossy_bytes);
  transport::put_change(out, census.uncounted, 0);
  transport::put_number(out, census.needs_joined);
  for (NodeId previous = 0; const auto& [node, stock] : census.stocks) {
    transport::put_number(out, node - std::exchange(previous, node));
    for (const auto field : Stock::kFields)
      transport::put_number(out, (stock.*field + kCensusUnitBytes - 1) / kCensusUnitBytes);
  }
  return out;
}

Census read_census(ByteView bytes, const Topology& topology) {
  transport::CompactReader in(bytes);
  Census census;
  for (VirtualTime& reached : census.reached) reached = time_from_ps(in.number_below(to_ps(kNever) + 1ULL));
  census.unrouted_lossy_bytes = in.number();
  census.uncounted = in.change(0);
  census.needs_joined = in.number() != 0;
  census.stocks.reserve(bytes.size() / Stock::kFields.size());
  for (NodeId node = 0; !in.empty();) {
    node += in.number_below(topology.nodes().size() - node);
    transport::CompactReader::require(node >= topology.hosts());
    Stock& stock = census.stocks.emplace_back(node, Stock{}).second;
    for (const auto field : Stock::kFields) stock.*field = in.number_below(UINT32_MAX) * kCensusUnitBytes;
  }
  return census;
}

}  // namespace

VirtualTime FormKeeper::limit(VirtualTime floor) {
  if (rule_.wants_survey(floor)) {
    driver_.take_imports(engine_);
    tell(engine_.survey(floor));
    driver_.round();
    rule_.on_survey(hear(), floor);
    follow_rule();
  }
  return rule_.open_window(floor);
}

void FormKeeper::send_census() {
  if (rule_.is_split()) tell(engine_.census());
}

void FormKeeper::hear_census(VirtualTime floor) {
  if (rule_.is_split()) rule_.on_census(hear(), floor);
}

void FormKeeper::join() {
  rule_.join();
  follow_rule();
}

void FormKeeper::tell(const Census& census) {
  own_census_ = write_census(census);
  for (PartitionId peer = 0; peer < plan_.placement.partitions; ++peer) {
    if (peer != plan_.self) driver_.letters().send(peer, own_census_);
  }
}

// Its own is read like the others, so that all partitions round alike.
Census FormKeeper::hear() {
  Census all = read_census(own_census_, plan_.topology);
  for (PartitionId peer = 0; peer < plan_.placement.partitions; ++peer) {
    if (peer != plan_.self) all.add(read_census(driver_.letters().take(peer), plan_.topology));
  }
  return all;
}

void FormKeeper::follow_rule() {
  const Layout& form = rule_.form();
  if (&form == &engine_.form()) return;
  std::vector<Handover> handovers = engine_.hand_over(form, plan_.placement.partitions);
  for (PartitionId peer = 0; peer < handovers.size(); ++peer) {
    if (peer != plan_.self) driver_.letters().send(peer, encode(handovers[peer]));
  }
  driver_.round();
  for (PartitionId peer = 0; peer < handovers.size(); ++peer) {
    if (peer != plan_.self) handovers[peer] = decode<Handover>(driver_.letters().take(peer));
  }
  engine_.take_over(form, handovers);
  driver_.follow(form);
  ++changes_;
}

}  // namespace slowlight
