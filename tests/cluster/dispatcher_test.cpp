#include "cluster/dispatcher.hpp"

#include <gtest/gtest.h>

#include <future>

namespace slowlight {
namespace {

struct Claims final : WorkerNetwork {
  void send(WorkerId, const Message& message) override {
    if (const auto* claim = std::get_if<message::Claim>(&message.body)) last = *claim;
  }
  void close(WorkerId) override {}
  message::Claim last;
};

// Its opening then fails, which is the run's end unless the eviction has reached it.
TEST(Dispatcher, a_run_that_is_evicted_while_it_opens_goes_back_to_the_queue) {
  asio::io_context io;
  const auto busy = asio::make_work_guard(io);
  Claims claims;
  WorkerPool pool(claims, 10s);
  const transport::Token token(transport::Token::generate_secret());
  ProgressLine progress;
  LocalDisk folder(testing::TempDir());
  std::promise<void> is_evicted;
  const auto load = [&]() -> LoadedExperiment {
    is_evicted.get_future().wait();
    throw InputError("no experiment");
  };
  std::optional<bool> is_queued;
  Dispatcher dispatcher({io, pool, token, progress}, {}, false,
                        {.demands = {{.hosts = 2, .length_s = 1}},
                         .job_for =
                             [&](JobId) {
                               return Job{folder.path() / "evicted", load};
                             },
                         .on_wait = [&](JobId, bool waits) { is_queued = waits; },
                         .on_end = [&](JobId, const Outcome&) { is_queued = false; },
                         .describe = [](const Scheduler::Progress&) { return ""; },
                         .folder = &folder});
  pool.on_message(0, {.body = message::Hello{{.threads = 1}}});
  dispatcher.on_surveyed(0, {.memory_bytes = 1 << 30, .processes = 1000});
  dispatcher.tick(1s);
  dispatcher.on_claimed(0, {claims.last.number, 1});
  dispatcher.tick(1s);
  dispatcher.on_memory(0, 1 << 30);
  dispatcher.on_claimed(0, {claims.last.number, 0, "another"});
  is_evicted.set_value();
  for (; !is_queued; dispatcher.tick(0s)) io.run_one_for(10ms);
  EXPECT_TRUE(*is_queued);
}

}  // namespace
}  // namespace slowlight
