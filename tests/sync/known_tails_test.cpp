#include "sync/bodies/known_tails.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "sync/bodies/body_codec.hpp"

namespace slowlight::bodies {
namespace {

constexpr size_t kHeadBytes = supervisor::Body::kHeadBytes;

// One host's place for a tail, and a lane from its machine to another.
class KnownTailsTest : public testing::Test {
 protected:
  // Gives the place another payload, and the next name.
  void change_payload() {
    for (char& byte : packet) byte = static_cast<char>(random.next());
    place.replace(0, sizeof name, transport::bytes_of(++name));
    place.replace(sizeof name, Bytes::npos, packet.substr(kHeadBytes));
  }

  // Checks what arrives, and returns whether it came in its split form.
  bool carry(size_t bytes) {
    packet.replace(40, sizeof sequence, transport::bytes_of(++sequence));
    const Bytes head = packet.substr(0, kHeadBytes);
    const auto [read, matches] = tails.match(0, {head.data(), &place[sizeof name]}, bytes);
    Bytes wire;
    encoder.encode({sequence, 0, 1}, read, matches, wire, wire);
    wire_bytes = wire.size();
    transport::CompactReader in(wire);
    StoredBody body = decoder.decode(in, in).second;
    const char* tail = body.split_off(kHeadBytes);
    const Bytes first = body.assembled();
    EXPECT_EQ((supervisor::Body{first.data(), tail}.joined(bytes)), packet.substr(0, bytes));
    return tail != nullptr;
  }

  Random random{1};
  Bytes packet = Bytes(4000, '\0');
  uint64_t name = 0;
  Bytes place = Bytes(sizeof name + packet.size(), '\0');
  uint32_t sequence = 0;
  size_t wire_bytes = 0;
  Dictionary dictionary{64 << 10};
  KnownTails tails{dictionary, 1};
  BodyEncoder encoder{dictionary, 2};
  BodyDecoder decoder{2};
};

TEST_F(KnownTailsTest, a_known_tail_is_not_read_again_and_arrives_split) {
  change_payload();
  carry(4000);
  carry(4000);
  std::fill(place.begin() + sizeof name, place.end(), 'x');
  for (const size_t bytes : {4000, 4000, 193, 1000, 4000}) EXPECT_TRUE(carry(bytes));
  carry(4000);
  EXPECT_LE(wire_bytes, 16U);
}

TEST_F(KnownTailsTest, every_body_is_right_as_names_lengths_and_heads_change_and_the_dictionary_fills) {
  int split = 0;
  for (int i = 0; i < 5000; ++i) {
    if (i == 0 || random.below(20) == 0) change_payload();
    if (random.below(5) == 0) ++packet[random.below(kHeadBytes)];
    split += carry(random.below(2) == 0 ? 3000 : 20 + random.below(3981));
    dictionary.clear_if_full();
  }
  EXPECT_GT(dictionary.generation(), 2U);
  EXPECT_GT(split, 2500);
}

TEST_F(KnownTailsTest, a_host_of_fresh_bytes_is_sampled_until_it_repeats_some) {
  int noted = 0;
  for (int i = 0; i < 1000; ++i) {
    change_payload();
    EXPECT_EQ(tails.match(0, {packet.data()}, packet.size()).matches.count, 0U);
    noted += dictionary.match(packet).count > 0;
    dictionary.clear_if_full();
  }
  EXPECT_GT(noted, 64);
  EXPECT_LT(noted, 200);
  change_payload();
  for (int i = 0; i < 300; ++i) {
    const Matches matches = tails.match(0, {packet.data()}, packet.size()).matches;
    EXPECT_TRUE(i < 100 || matches.bytes == packet.size()) << i;
  }
}

}  // namespace
}  // namespace slowlight::bodies
