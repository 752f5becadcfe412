#include "rdma/frames.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "rdma/events.hpp"
#include "rdma/pair_table.hpp"

namespace slowlight::rdma {
namespace {

Bytes nonzero_bytes(Random& random, size_t count) {
  Bytes bytes(count, '\0');
  for (char& byte : bytes) byte = static_cast<char>(1 + random.below(255));
  return bytes;
}

TEST(Frames, a_reused_frame_shows_nothing_of_its_last_packet) {
  Random random(1);
  Frames frames;
  for (int round = 0; round < 2000; ++round) {
    const Bytes headers = nonzero_bytes(random, random.below(kHeadBytes + 1));
    const bool is_zeros = random.below(2) == 0;
    const Bytes rest = is_zeros ? Bytes(random.below(300), '\0') : nonzero_bytes(random, random.below(300));
    const Bytes packet = headers + rest;
    Frames::Handle handle = frames.take();
    headers.copy(frames.head(handle), headers.size());
    handle = frames.finish(handle, headers.size(), is_zeros ? SharedBytes() : copy_of(rest), packet.size());
    ASSERT_EQ(frames.parts(handle).joined(packet.size()), packet) << round;
    frames.release(handle);
  }
}

TEST(Payload, remembering_a_tail_of_zeros_changes_no_answer) {
  constexpr uint32_t kHeaderBytes = 40, kTailBytes = 100;
  Random random(2);
  const Frames frames;
  std::array<Bytes, 2> heads{Bytes(kHeadBytes, '\0'), Bytes(kHeadBytes, '\0')};
  std::array<Bytes, 2> tails{Bytes(kTailBytes, '\0'), Bytes(kTailBytes, '\0')};
  heads[1][kHeadBytes - 1] = tails[1][kTailBytes / 2] = 1;
  ByteView known_zeros;
  for (int round = 0; round < 2000; ++round) {
    const Body parts{heads[random.below(2)].data(), tails[random.below(2)].data()};
    const uint32_t bytes = kHeadBytes + random.below(kTailBytes + 1);
    ASSERT_EQ(payload_of(frames, parts, kHeaderBytes, bytes - kHeaderBytes, known_zeros).is_zeros(),
              are_zeros(parts.joined(bytes).substr(kHeaderBytes)))
        << round;
  }
}

// Each message's slab is used again by a later one, unless the placements hold it.
TEST(Events, placements_keep_their_bytes_after_the_message_is_gone) {
  constexpr uint32_t kPage = Content::kPageBytes, kPages = 16;
  Random random(3);
  Events events;
  Bytes sent, placed, list(Events::kListBytesMax, '\0');
  VirtualTime time;
  for (int round = 0; round < 20; ++round) {
    const Bytes message = nonzero_bytes(random, size_t{kPages} * kPage);
    Content content(message.size());
    content.append(message);
    sent += message;
    for (uint32_t page = 0; page < kPages; ++page) {
      const SharedBytes bytes = content.read(page * kPage, kPage);
      events.place(time += 1ns, 0, {0, kPage, 1}, {kPage, {bytes.get(), kPage}, {}, &bytes});
    }
    const uint32_t listed = events.take(time - 1ns * int64_t(random.below(kPages)), list.data());
    for (size_t at = 0; at < listed; at += sizeof(Placement) + kPage)
      placed.append(list, at + sizeof(Placement), kPage);
  }
  EXPECT_GE(placed.size(), sent.size() - size_t{kPages} * kPage);
  EXPECT_TRUE(sent.starts_with(placed));
}

TEST(PairTable, finds_what_a_map_does) {
  Random random(1);
  PairTable table;
  std::map<uint32_t, Pair*> expected;
  for (uint32_t step = 0; step < 50'000; ++step) {
    const uint32_t number = random.below(2) << 23 | random.below(1 + step / 100);
    ASSERT_EQ(table.find(number), expected.contains(number) ? expected[number] : nullptr);
    if (expected.erase(number) != 0) {
      table.erase(number);
    } else {
      expected[number] = &table.find_or_add(number);
    }
  }
  EXPECT_EQ(table.size(), expected.size());
}

}  // namespace
}  // namespace slowlight::rdma
