#include "results/balance.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "results/measurements.hpp"

namespace slowlight {
namespace {

constexpr NetworkExtent kSixHosts{6, 6, 6};

// Each host sends to the next over its own link. `random` decides the traffic, and `layout` the partitions
// and the epochs. Returns the first objection, or else the seam at the end.
std::pair<std::optional<std::string>, Seam> balance_ring(uint64_t seed, uint64_t layout_seed,
                                                         const std::function<void(Segment&)>& spoil = {}) {
  Random random(seed), layout(layout_seed);
  std::vector<Bookkeeper> books(1 + layout.below(4));
  std::vector<Segment> parts(books.size());
  const auto part_of = [&](size_t host) -> Segment& { return parts[host % parts.size()]; };
  std::vector<HostTotals> totals, listed(kSixHosts.hosts);
  for (uint64_t host = 0; host < kSixHosts.hosts; ++host) totals.push_back({host});
  std::vector<std::deque<uint64_t>> wires(kSixHosts.links);
  Seam seam;
  for (uint64_t step = 1; step <= 200; ++step) {
    const size_t from = random.below(wires.size()), to = (from + 1) % wires.size();
    LinkAudit change{from};
    if (wires[from].empty() || random.below(2) == 0) {
      change.sent.add(wires[from].emplace_back(step), kTimeZero);
      ++totals[from].sent;
      part_of(from).links.push_back(change);
    } else {
      change.received.add(wires[from].front(), kTimeZero);
      totals[to].digest = mix(totals[to].digest, wires[from].front());
      wires[from].pop_front();
      part_of(to).links.push_back(change);
      random.below(5) == 0 ? part_of(to).drops.push_back({}) : void(++totals[to].delivered);
    }
    if (step < 200 && layout.below(10) != 0) continue;
    for (size_t host = 0; host < totals.size(); ++host) {
      if (std::exchange(listed[host], totals[host]) != totals[host])
        part_of(host).hosts.push_back(totals[host]);
      LinkAudit& waiting = part_of(host + 1).links.emplace_back(LinkAudit{host});
      for (const uint64_t packet : wires[host]) waiting.on_wire.add(packet, kTimeZero);
    }
    if (spoil && step == 200) spoil(parts[0]);
    Balance sum;
    for (size_t part = 0; part < parts.size(); ++part)
      sum += books[part].close(std::exchange(parts[part], {}), kSixHosts);
    if (auto objection = sum.objection(seam)) return {objection, seam};
    seam = sum.end_at(kTimeZero);
  }
  return {std::nullopt, seam};
}

TEST(Balance, sound_epochs_pass_and_their_seam_depends_on_the_traffic_alone) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const auto [objection, seam] = balance_ring(seed, seed);
    EXPECT_EQ(objection, std::nullopt);
    EXPECT_EQ(seam, balance_ring(seed, seed + 1000).second);
    EXPECT_NE(seam.hosts, balance_ring(seed + 1000, seed).second.hosts);
  }
}

TEST(Balance, any_flipped_bit_of_a_links_record_or_of_the_queues_count_fails) {
  for (uint64_t bit = 0; bit < 64; ++bit) {
    for (Tally LinkAudit::*tally : {&LinkAudit::sent, &LinkAudit::received, &LinkAudit::on_wire}) {
      for (uint64_t Tally::*word : {&Tally::packets, &Tally::checksum}) {
        const auto flip = [&](Segment& part) { part.links.back().*tally.*word ^= uint64_t{1} << bit; };
        EXPECT_EQ(balance_ring(bit, bit, flip).first, "the two ends of a link disagree");
      }
    }
    EXPECT_TRUE(
        balance_ring(bit, bit, [&](Segment& part) { part.packets_queued = uint64_t{1} << bit; }).first);
  }
}

TEST(Balance, a_record_of_a_host_that_the_network_lacks_fails) {
  const auto trace = [](Segment& part) { part.trace.push_back({.source = nic_of(HostId(kSixHosts.hosts))}); };
  EXPECT_EQ(balance_ring(1, 1, trace).first, "a record names a host, switch or link that the network lacks");
  const auto load = [](Segment& part) { add_measurement(part, LoadSample{.host = kSixHosts.hosts}); };
  EXPECT_EQ(balance_ring(1, 1, load).first, "a record names a host, switch or link that the network lacks");
}

}  // namespace
}  // namespace slowlight
