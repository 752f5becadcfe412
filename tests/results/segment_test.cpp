#include "results/segment.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/random.hpp"

namespace slowlight {
namespace {

using testing::HasSubstr;
using testing::Optional;

Segment part_of(HostId host) {
  Segment part{.end = time_from_ns(100)};
  part.hosts.push_back({.host = host, .digest = 7});
  part.links.push_back({.link = 3, .sent = {1, host}});
  part.links.push_back({.link = host + 10});
  part.drops.push_back({.time = time_from_ns(9 - host), .source = nic_of(host)});
  part.file_ops.push_back({.host = host, .path = "stdout", .data = "x"});
  part.unsupported_calls["io_uring_setup"] = 1;
  return part;
}

TEST(Segment, unpack_rejects_damage_anywhere) {
  const Bytes packed = pack_segment(part_of(1));
  EXPECT_EQ(pack_segment(unpack_segment(packed)), packed);
  for (size_t i = 0; i < packed.size(); ++i) {
    Bytes damaged = packed;
    damaged[i] ^= 1;
    EXPECT_THROW(unpack_segment(damaged), Error) << i;
  }
}

TEST(Segment, any_audits_come_back_exactly) {
  Random random(1);
  const auto number = [&] { return random.below(3) == 0 ? 0 : random.next() >> random.below(64); };
  Segment segment;
  for (int i = 0; i < 5000; ++i) {
    const Tally sent{number(), number()};
    segment.links.push_back(
        {number(), sent, i % 3 == 0 ? sent : Tally{number(), number()}, {number(), number()}});
  }
  EXPECT_TRUE(unpack_segment(pack_segment(segment)).links == segment.links);
}

TEST(Segment, a_link_with_an_empty_wire_costs_little_more_than_one_checksum) {
  Random random(2);
  Segment segment;
  for (uint64_t link = 0; link < 20'000; link += 1 + random.below(2)) {
    const Tally tally{1 + random.below(30), random.next()};
    segment.links.push_back({link, tally, tally});
  }
  EXPECT_LT(pack_segment(segment).size(), 9.5 * segment.links.size());
}

TEST(Segment, merge_does_not_depend_on_the_order_of_parts) {
  const Segment whole = merge_segments({part_of(1), part_of(2)});
  EXPECT_EQ(pack_segment(whole), pack_segment(merge_segments({part_of(2), part_of(1)})));
  EXPECT_THAT(whole.links, testing::ElementsAre(LinkAudit{.link = 3, .sent = {2, 3}}));
  EXPECT_EQ(whole.unsupported_calls.at("io_uring_setup"), 2);
}

TEST(Segment, merge_rejects_parts_of_different_epochs) {
  Segment later = part_of(2);
  later.end += 1ns;
  EXPECT_THROW(merge_segments({part_of(1), later}), Error);
}

TEST(Segment, first_difference_names_the_host) {
  const Segment committed = merge_segments({part_of(1), part_of(2)});
  EXPECT_EQ(first_difference(committed, committed), std::nullopt);
  Segment replayed = committed;
  replayed.hosts[1].digest = 8;
  EXPECT_THAT(first_difference(committed, replayed), Optional(HasSubstr("h2")));
  replayed = committed;
  replayed.file_ops.erase(replayed.file_ops.begin());
  EXPECT_THAT(first_difference(committed, replayed), Optional(HasSubstr("h1")));
  replayed = committed;
  replayed.drops[0].time += 1ns;
  EXPECT_THAT(first_difference(committed, replayed), Optional(HasSubstr("dropped")));
}

}  // namespace
}  // namespace slowlight
