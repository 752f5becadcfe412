#include "transport/channel.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "transport/compact.hpp"

namespace slowlight::transport {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<Bytes> feed(Channel& channel, ByteView bytes, size_t piece_bytes = 1 << 20) {
  std::vector<Bytes> frames;
  while (!bytes.empty()) {
    const auto space = channel.input_space();
    const size_t count = bytes.copy(space.data(), std::min(space.size(), piece_bytes));
    channel.received(count);
    bytes.remove_prefix(count);
    while (auto frame = channel.next_frame()) frames.emplace_back(*frame);
  }
  return frames;
}

class ChannelTest : public testing::Test {
 protected:
  static Channel make(Channel::Role role, ByteView secret = "secret", const std::string& context = "test") {
    return {role, Token(secret), {100'000, context}};
  }
  void shake_hands() {
    answer_the_dialer();
    feed(listener, dialer.take_output());
  }
  void answer_the_dialer() {
    feed(listener, dialer.take_output());
    feed(dialer, listener.take_output());
  }

  Channel dialer = make(Channel::Role::kDialer);
  Channel listener = make(Channel::Role::kListener);
};

TEST_F(ChannelTest, frames_queued_before_the_handshake_arrive_however_the_bytes_are_cut) {
  const Bytes large(100'000, 'x');
  dialer.send("first");
  dialer.send("");
  dialer.send(large);
  listener.send("answer");
  feed(listener, dialer.take_output(), 1);
  feed(dialer, listener.take_output(), 1);
  EXPECT_THAT(feed(listener, dialer.take_output(), 7), ElementsAre("first", "", large));
  EXPECT_THAT(feed(dialer, listener.take_output(), 1), ElementsAre("answer"));
  EXPECT_TRUE(dialer.established() && listener.established());
}

TEST_F(ChannelTest, frames_sealed_in_place_mix_with_the_others) {
  shake_hands();
  Bytes frame = Bytes(Channel::kHeaderBytes, '?') + "in place";
  dialer.seal_in_place(frame);
  dialer.send("copied");
  EXPECT_THAT(feed(listener, frame + dialer.take_output()), ElementsAre("in place", "copied"));
}

TEST_F(ChannelTest, frames_hide_their_content) {
  shake_hands();
  dialer.send("plain words");
  EXPECT_EQ(dialer.take_output().find("plain words"), Bytes::npos);
}

TEST_F(ChannelTest, both_ends_name_a_wrong_token_and_the_listener_gives_nothing_away) {
  dialer = make(Channel::Role::kDialer, "guess");
  listener.send("private");
  feed(dialer, listener.take_output());
  EXPECT_THAT([&] { feed(listener, dialer.take_output()); }, ThrowsMessage<WireError>(HasSubstr("token")));
  const Bytes refusal = listener.take_output();
  constexpr size_t kAlertBytes = 7;
  EXPECT_EQ(refusal.size(), Channel::kHeaderBytes + kAlertBytes);
  EXPECT_THAT([&] { feed(dialer, refusal); }, ThrowsMessage<WireError>(HasSubstr("token")));
}

TEST_F(ChannelTest, another_context_is_refused) {
  dialer = make(Channel::Role::kDialer, "secret", "another incarnation");
  EXPECT_THROW(shake_hands(), WireError);
}

TEST_F(ChannelTest, another_version_is_named) {
  Bytes hello = dialer.take_output();
  hello[8] = 77;
  EXPECT_THAT([&] { feed(listener, hello); }, ThrowsMessage<WireError>(HasSubstr("version 77")));
}

TEST_F(ChannelTest, another_protocol_is_refused_at_its_first_byte) {
  EXPECT_THROW(feed(listener, "G"), WireError);
}

TEST_F(ChannelTest, a_repeated_frame_is_refused) {
  shake_hands();
  dialer.send("once");
  const Bytes bytes = dialer.take_output();
  EXPECT_THAT(feed(listener, bytes), ElementsAre("once"));
  EXPECT_THROW(feed(listener, bytes), WireError);
}

TEST_F(ChannelTest, a_recorded_connection_is_refused) {
  Bytes recorded = dialer.take_output();
  feed(listener, recorded);
  feed(dialer, listener.take_output());
  recorded += dialer.take_output();
  Channel later = make(Channel::Role::kListener);
  EXPECT_THROW(feed(later, recorded), WireError);
}

TEST_F(ChannelTest, a_frame_sent_back_to_its_sender_is_refused) {
  shake_hands();
  dialer.send("echo");
  EXPECT_THROW(feed(dialer, dialer.take_output()), WireError);
}

TEST_F(ChannelTest, a_stranger_cannot_make_the_listener_wait_for_a_long_flight) {
  const Bytes hello = dialer.take_output().substr(0, 12 + sizeof(Channel::Build));
  EXPECT_THAT([&] { feed(listener, Bytes(hello).append(bytes_of(2000U)).append(bytes_of(~2000U))); },
              ThrowsMessage<WireError>(HasSubstr("limit")));
}

TEST_F(ChannelTest, a_frame_over_the_limit_is_refused_by_its_header) {
  dialer.set_frame_bytes_max(200'000);
  shake_hands();
  dialer.send(Bytes(100'001, 'x'));
  EXPECT_THAT([&] { feed(listener, dialer.take_output().substr(0, 8)); },
              ThrowsMessage<WireError>(HasSubstr("limit")));
}

TEST_F(ChannelTest, any_flipped_bit_is_refused) {
  Random random(1);
  for (int attempt = 0; attempt < 1000; ++attempt) {
    dialer = make(Channel::Role::kDialer);
    listener = make(Channel::Role::kListener);
    dialer.send("some content");
    answer_the_dialer();
    Bytes bytes = dialer.take_output();
    bytes[random.below(bytes.size())] ^= 1 << random.below(8);
    EXPECT_THROW(feed(listener, bytes), WireError);
  }
}

}  // namespace
}  // namespace slowlight::transport
