// Random mixes of every verb, both ways at once, against doing each at once on plain memory.
#include <gmock/gmock.h>

#include "rdma/testbed.hpp"

namespace slowlight::rdma {
namespace {

// The four quarters of each host's memory.
constexpr uint32_t kQuarter = ScriptedHost::kMemoryBytes / 4;
constexpr uint32_t kSources = 0, kWritten = kQuarter, kAnswers = 2 * kQuarter, kReceived = 3 * kQuarter;

class Workload {
 public:
  explicit Workload(const Conditions& conditions) : bed_(conditions), random_(conditions.seed) {
    bed_.connect([mtu = 4096 >> 2 * random_.below(2)](PairSettings& settings) { settings.path_mtu = mtu; });
    for (const int host : {0, 1}) {
      bed_[host].fill(conditions.seed + host);
      expected_[host] = bed_[host].memory;
      bed_[host].at(5s, [] {});  // so that it takes its last placements
    }
    for (const int host : {0, 1}) {
      answers_ = kAnswers, received_ = kReceived, time_ = 1us;
      for (uint64_t id = 0; id < kRequests; ++id) add(host, id);
    }
  }

  uint64_t run_and_check() {
    bed_.run();
    for (const int host : {0, 1}) {
      EXPECT_THAT(statuses_of(bed_[host]), testing::Each(Status::kSuccess));
      Seen seen[2];
      for (const Completion& done : bed_[host].completions)
        seen[done.is_receive].emplace_back(done.id, done.length,
                                           done.is_receive ? done.immediate : done.sends_done);
      EXPECT_EQ(seen[0], sends_[host]);
      EXPECT_EQ(seen[1], receives_[host]);
      EXPECT_EQ(std::ranges::mismatch(bed_[host].memory, expected_[host]).in2 - expected_[host].begin(),
                ScriptedHost::kMemoryBytes);
      EXPECT_EQ(bed_[host].goodput, goodput_[host]);
    }
    return bed_.digest();
  }

  uint64_t retransmissions() { return bed_[0].nics->retransmissions() + bed_[1].nics->retransmissions(); }

 private:
  static constexpr uint64_t kRequests = 60;
  using Seen = std::vector<std::tuple<uint64_t, uint32_t, uint32_t>>;

  std::vector<Piece> cut(uint32_t address, uint32_t bytes) {
    const uint32_t first = random_.below(2) * random_.below(bytes);
    return {{address, first, ScriptedHost::kKey}, {address + first, bytes - first, ScriptedHost::kKey}};
  }

  // A request that changes what an earlier read may be reading is fenced.
  void add(int host, uint64_t id) {
    const int peer = 1 - host;
    const auto verb = static_cast<Verb>(random_.below(7));
    const bool is_atomic = verb > Verb::kRead, is_send = verb == Verb::kSend || verb == Verb::kSendImmediate;
    const uint32_t sizes[] = {
        0, 1, 150, 4096, 9000, 60'000, verb == Verb::kWrite && id % 4 == 0 ? 1'200'000U : 8192};
    const uint32_t bytes = is_atomic ? 8 : sizes[random_.below(7)] + random_.below(2) * random_.below(9);
    const uint32_t remote =
        is_send ? std::exchange(received_, received_ + bytes) : kWritten + 8 * random_.below(4000);
    const uint32_t local =
        verb >= Verb::kRead ? std::exchange(answers_, answers_ + bytes) : kSources + random_.below(500'000);
    PostSend post = request(verb, remote, id + 1 == kRequests || random_.below(2) ? PostSend::kSignaled : 0);
    post.id = id;
    if (verb == Verb::kSendImmediate || verb == Verb::kWriteImmediate) post.immediate = random_.next();
    if (verb < Verb::kRead && random_.below(2)) post.flags |= PostSend::kIsCarried;
    if (std::exchange(has_read_, verb == Verb::kRead) && !has_read_) post.flags |= PostSend::kFence;

    char *near = &expected_[host][local], *far = &expected_[peer][remote];
    verb >= Verb::kRead ? std::memcpy(near, far, bytes) : std::memcpy(far, near, bytes);
    if (is_atomic) {
      auto& word = *reinterpret_cast<uint64_t*>(far);
      post.swap = random_.next();
      post.compare_or_add = random_.below(2) ? word : 7;
      word = verb == Verb::kFetchAdd       ? word + post.compare_or_add
             : word == post.compare_or_add ? post.swap
                                           : word;
    } else {
      goodput_[verb == Verb::kRead ? host : peer] += bytes;
    }
    if (post.flags & PostSend::kSignaled) sends_[host].emplace_back(id, bytes, id + 1);
    time_ += Duration(random_.below(2) * random_.below(3'000'000));
    bed_[host].at(time_, [=, this, pieces = cut(local, bytes)] { bed_[host].post(post, pieces); });
    if (!is_send && verb != Verb::kWriteImmediate) return;
    receives_[peer].emplace_back(id, bytes, post.immediate);
    bed_[peer].at(id < kRequests / 2 ? time_ : 5 * time_,
                  [=, this, pieces = cut(remote, is_send ? bytes : 0)] {
                    bed_[peer].post(PostReceive{.id = id, .pair = Testbed::kPair}, pieces);
                  });
  }

  Testbed bed_;
  Random random_;
  Bytes expected_[2];
  Seen sends_[2], receives_[2];
  uint64_t goodput_[2] = {};
  uint32_t answers_ = 0, received_ = 0;
  Duration time_{};
  bool has_read_ = false;
};

class Workloads : public testing::TestWithParam<int> {
 protected:
  // Returns the retransmissions.
  static uint64_t check(Conditions conditions) {
    conditions.seed = GetParam();
    Workload plain(conditions);
    const uint64_t digest = plain.run_and_check();
    conditions.horizon_seed = 2 * conditions.seed + 1;
    conditions.restores = true;
    EXPECT_EQ(Workload(conditions).run_and_check(), digest);
    return plain.retransmissions();
  }
};

TEST_P(Workloads, are_exact_over_roce) { check({}); }

TEST_P(Workloads, are_exact_over_roce_with_loss_and_marks) {
  EXPECT_GT(check({.loss_permille = 10, .marking = {kTimeZero + 20us, kTimeZero + 26us}}), 0);
}

TEST_P(Workloads, are_exact_over_roce_with_reordering) { EXPECT_GT(check({.jitter = 30ns}), 0); }

TEST_P(Workloads, are_exact_when_sprayed_with_loss_reordering_and_trimming) {
  EXPECT_GT(check({.transport = &nscc_transport, .loss_permille = 10, .trim_permille = 50, .jitter = 4us}),
            0);
}

TEST_P(Workloads, are_exact_over_swift_and_hpcc_with_loss) {
  EXPECT_GT(check({.transport = &swift_transport, .loss_permille = 50}), 0);
  EXPECT_GT(check({.transport = &hpcc_transport, .loss_permille = 10}), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Workloads, testing::Range(1, 9));

}  // namespace
}  // namespace slowlight::rdma
