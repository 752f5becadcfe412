#include "cluster/protocol/executor.hpp"

#include <gtest/gtest.h>

#include <asio/error.hpp>
#include <asio/system_error.hpp>
#include <filesystem>

namespace slowlight {
namespace {

TEST(Executor, only_a_threads_eagain_is_a_lack_of_threads) {
  const std::error_code again(EAGAIN, std::generic_category());
  EXPECT_TRUE(is_lack_of_threads(std::system_error(again)));
  EXPECT_TRUE(is_lack_of_threads(asio::system_error(asio::error::try_again, "thread")));
  EXPECT_FALSE(is_lack_of_threads(std::filesystem::filesystem_error("cannot rename", "out", again)));
  EXPECT_FALSE(is_lack_of_threads(fmt::system_error(EAGAIN, "cannot write to file")));
}

}  // namespace
}  // namespace slowlight
