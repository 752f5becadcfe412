#include "cluster/launch/muster.hpp"

#include <gtest/gtest.h>

namespace slowlight::muster_test {
namespace {

struct NoNetwork final : WorkerNetwork {
  void send(WorkerId, const Message&) override {}
  void close(WorkerId) override {}
};

TEST(Muster, the_workers_that_one_has_started_count_as_its_machine) {
  NoNetwork network;
  WorkerPool pool(network, 10s);
  const ClusterOptions options{.listen = "127.0.0.1:0"};
  for (WorkerId id = 0; id < 4; ++id) pool.on_message(id, {.body = message::Hello{.family = 1 + id / 3}});
  EXPECT_EQ(Muster(options, pool).machines(), 2U);
}

}  // namespace
}  // namespace slowlight::muster_test
