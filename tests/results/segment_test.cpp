#include "results/segment.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/random.hpp"
#include "results/record_columns.hpp"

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

// As it is stored.
Segment with_receipts(Segment segment) {
  for (LinkAudit& audit : segment.links)
    segment.receipts.add(audit.link, std::exchange(audit.received.checksum, 0));
  return segment;
}

TEST(Segment, any_records_come_back_exactly_but_for_the_receipts) {
  Random random(1);
  for (const int count : {1, 255, 32768, 32769, 200'000}) {
    const uint64_t unit = 1 + random.below(2) * 39;
    const auto number = [&] { return random.below(3) == 0 ? 0 : (random.next() >> random.below(64)) * unit; };
    const auto word = [&] {
      return static_cast<uint32_t>(random.below(8) == 0 ? number() : random.below(2));
    };
    const auto time = [&] { return time_from_ps(static_cast<int64_t>(number())); };
    Segment segment;
    for (int i = 0; i < count; ++i) {
      segment.hosts.push_back({number(), number(), number(), number(), number()});
      segment.links.push_back({number(), {number(), number()}, {number(), number()}, {number(), number()}});
      segment.drops.push_back({time(), word(), NodeId(word()), NicId(word()), NicId(word()), uint16_t(word()),
                               uint8_t(word()), DropReason(word())});
      segment.trace.push_back({time(), time(), number(), word(), LinkId(word()), NicId(word()), NicId(word()),
                               uint16_t(word()), uint8_t(word()), TraceEvent::Kind(word())});
      segment.completions.push_back({number(), time()});
    }
    EXPECT_TRUE(encode(unpack_segment(pack_segment(segment))) == encode(with_receipts(segment))) << count;
  }
}

bool is_read(ByteView columns) try {
  ColumnReader reader(columns);
  Segment segment;
  read_columns(reader, segment);
  return true;
} catch (const DecodeError&) {
  return false;
}

TEST(Segment, columns_that_are_cut_short_or_changed_are_refused_or_read_within_bounds) {
  Bytes content;
  std::vector<size_t> cuts;
  ColumnWriter writer(content, cuts);
  write_columns(writer, merge_segments({part_of(1), part_of(2)}));
  EXPECT_TRUE(is_read(content));
  for (size_t at = 0; at < content.size(); ++at) {
    EXPECT_FALSE(is_read(content.substr(0, at))) << at;
    for (const char byte : {'\x00', '\x09', '\xff'}) is_read(Bytes(content).replace(at, 1, 1, byte));
  }
}

TEST(Segment, a_share_of_what_a_link_received_costs_under_a_byte) {
  Random random(3);
  Segment segment;
  for (uint64_t link = 0; link < 20'000; ++link)
    segment.links.push_back({.link = link, .received = {1 + random.below(30), random.next()}});
  EXPECT_LT(pack_segment(segment).size(), segment.links.size());
}

TEST(Segment, a_drop_like_a_recent_one_costs_about_three_bytes) {
  Random random(4);
  Segment segment;
  std::array<uint32_t, 200> sent{};
  for (VirtualTime time; segment.drops.size() < 50'000; time += Duration(40 * random.below(1000))) {
    const auto flow = static_cast<uint32_t>(random.below(sent.size()));
    sent.at(flow) += 1 + random.below(4);
    segment.drops.push_back(
        {time, sent.at(flow), NodeId(70'000 + flow / 20), NicId(flow * 317), NicId(flow / 20), 4156});
  }
  EXPECT_LT(pack_segment(segment).size(), 3.25 * segment.drops.size());
}

TEST(Segment, merge_adds_up_the_shares_of_many_parts) {
  std::vector<Segment> parts(5);
  for (Segment& part : parts) {
    for (const uint64_t link : {0, 2}) part.links.push_back({link, {1, 2}, {3, 4}, {5, 6}});
    part.receipts = {7, 8};
  }
  const Segment whole = merge_segments(parts);
  EXPECT_THAT(whole.links, testing::ElementsAre(LinkAudit{0, {5, 10}, {15, 20}, {25, 30}},
                                                LinkAudit{2, {5, 10}, {15, 20}, {25, 30}}));
  EXPECT_EQ(whole.receipts, (Receipts{35, 40}));
}

TEST(Segment, first_difference_sees_a_received_checksum_whether_it_was_stored_or_not) {
  Segment played = part_of(1);
  played.links[0].received = {1, 99};
  const Segment stored = unpack_segment(pack_segment(played));
  EXPECT_EQ(first_difference(played, stored), std::nullopt);
  ++played.links[0].received.checksum;
  EXPECT_THAT(first_difference(played, stored), Optional(HasSubstr("a link")));
  EXPECT_THAT(first_difference(unpack_segment(pack_segment(played)), stored), Optional(HasSubstr("a link")));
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
