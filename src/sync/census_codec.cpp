#include "sync/census_codec.hpp"

#include <bit>
#include <utility>

#include "transport/compact.hpp"

// A stock is one number, and then its fields that are not zero. The number has a bit for each of those, and
// above them the step from the switch before.

namespace slowlight {
namespace {

constexpr size_t kStockFields = Stock::kFields.size();
constexpr size_t kStockBytesMax = 10 * (1 + kStockFields);

}  // namespace

Bytes write_census(const Census& census) {
  Bytes out;
  for (const VirtualTime reached : census.reached)
    transport::put_number(out, to_ps(std::min(reached, kNever)));
  transport::put_number(out, census.unrouted_lossy_bytes);
  transport::put_change(out, census.uncounted, 0);
  transport::put_number(out, census.needs_joined);
  for (NodeId previous = 0; const auto& [node, stock] : census.stocks) {
    uint64_t lead = uint64_t{node - std::exchange(previous, node)} << kStockFields;
    for (size_t i = 0; i < kStockFields; ++i) lead |= uint64_t{stock.*Stock::kFields[i] != 0} << i;
    transport::Fields<kStockBytesMax> fields;
    transport::put_number(fields, lead);
    for (const auto field : Stock::kFields) {
      if (stock.*field != 0) transport::put_number(fields, (stock.*field - 1) / kCensusUnitBytes);
    }
    out.append(fields.view());
  }
  return out;
}

CensusSum::CensusSum(const Topology& topology) : hosts_(topology.hosts()) {
  for (NodeId node{hosts_}; node < topology.nodes().size(); ++node) total_.stocks.emplace_back(node, Stock{});
}

void CensusSum::add(ByteView written) {
  transport::CompactReader in(written);
  Census head;
  for (VirtualTime& reached : head.reached) reached = time_from_ps(in.number_below(to_ps(kNever) + 1ULL));
  head.unrouted_lossy_bytes = in.number();
  head.uncounted = in.change(0);
  head.needs_joined = in.number() != 0;
  total_.add(head);
  for (uint64_t node = 0; !in.empty();) {
    const uint64_t lead = in.number();
    node += lead >> kStockFields;
    transport::CompactReader::require(node - hosts_ < total_.stocks.size());
    Stock stock;
    for (size_t i = 0; i < kStockFields; ++i) {
      if ((lead >> i & 1) != 0)
        stock.*Stock::kFields[i] = (in.number_below(UINT32_MAX) + 1) * kCensusUnitBytes;
    }
    total_.stocks[node - hosts_].second.add(stock);
  }
}

void CensusSum::clear() {
  auto stocks = std::exchange(total_, {}).stocks;
  for (auto& entry : stocks) entry.second = {};
  total_.stocks = std::move(stocks);
}

}  // namespace slowlight
