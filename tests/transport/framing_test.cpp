#include <gtest/gtest.h>

#include "transport/connection.hpp"

namespace slowlight::transport::framing_test {
namespace {

// One that is really so long would take 8 GB here.
TEST(Framing, what_carries_an_epoch_takes_more_than_a_segment_may_hold) {
  for (const Service service : {Service::kJoin, Service::kFollow, Service::kPeer})
    EXPECT_GT(message_bytes_max(service), size_t{64} << 30);
}

TEST(Framing, a_question_about_the_status_must_be_short) {
  Reassembler reassembler(message_bytes_max(Service::kStatus));
  EXPECT_THROW(reassembler.add(Bytes(kFrameBytesMax, '\1')), WireError);
}

}  // namespace
}  // namespace slowlight::transport::framing_test
