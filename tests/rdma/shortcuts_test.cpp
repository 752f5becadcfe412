// Hosts of several NICs, with all shortcuts, odd horizons and restores, against the general path.
#include <gmock/gmock.h>

#include "rdma/testbed.hpp"

namespace slowlight::rdma {
namespace {

constexpr uint32_t kHosts = 3, kNics = 4;
constexpr uint32_t kTargetBytes = 4 << 20;  // the rest of each host's memory begins as sealed zeros

struct Outcome {
  uint64_t digest = 0, briefs = 0, fetches = 0, placements = 0, completions = 0;
};

class Mixture {
 public:
  explicit Mixture(const Conditions& conditions) : bed_(conditions), random_(conditions.seed) {
    for (uint32_t host = 0; host < kHosts; ++host) {
      std::fill_n(bed_[host].memory.begin(), kTargetBytes, 'x');
      bed_[host].sealed_bytes = ScriptedHost::kMemoryBytes - kTargetBytes;
      bed_[host].at(5s, [] {});  // so that it takes its last placements
      // In a ring all NICs do the same at the same times, which makes ties.
      for (uint32_t nic = 0; nic < kNics; ++nic)
        add_flow(nic_of(HostId(host), nic), nic_of(HostId((host + 1) % kHosts), nic), 1us, 3'000'000, true);
      add_program(host);
    }
    for (int flow = 0; flow < 10; ++flow) {
      const NicId from = any_nic(), to = any_nic();
      add_flow(from, to, any_time(), random_.below(1 << (10 + random_.below(12))), false);
    }
    for (uint32_t pause = 0; pause < 12; ++pause) {
      const Duration time = 20us * pause + Duration(random_.below(10'000'000));
      const NicId nic = any_nic();
      bed_.pause(host_of(nic), time, 1, index_of(nic));
      bed_.pause(host_of(nic), time + Duration(1 + random_.below(8'000'000)), 0, index_of(nic));
    }
    if (const VirtualTime from = kTimeZero + any_time(); random_.below(2) == 0)
      bed_[0].flooding = {from, from + 20us};
  }

  Outcome run() {
    bed_.run();
    Outcome outcome{bed_.digest()};
    for (uint32_t host = 0; host < kHosts; ++host) {
      EXPECT_THAT(statuses_of(bed_[host]), testing::Each(Status::kSuccess));
      outcome.digest = mix(outcome.digest, seen_[host]);
      outcome.briefs += bed_[host].brief_departures;
      outcome.fetches += bed_[host].fetches;
      outcome.placements += bed_[host].placements;
      outcome.completions += bed_[host].completions.size();
    }
    EXPECT_EQ(outcome.completions, completions_);
    return outcome;
  }

 private:
  NicId any_nic() {
    const HostId host(random_.below(kHosts));
    return nic_of(host, random_.below(kNics));
  }
  Duration any_time() { return Duration(1'000'000 + random_.below(200'000'000)); }

  void add_flow(NicId from, NicId to, Duration time, uint32_t bytes, bool is_plain) {
    const uint32_t pair = (pairs_ += 2);
    for (const auto& [end, peer, own] : {std::tuple(from, to, 0U), std::tuple(to, from, 1U)}) {
      PairSettings settings = Testbed::settings_towards(peer);
      settings.peer_pair = pair + 1 - own;
      ScriptedHost& host = bed_[host_of(end)];
      host.at(0s, [&host, settings, number = pair + own, nic = index_of(end)] {
        host.command(SetPair{.pair = number, .settings = settings}, {}, nic);
      });
    }
    constexpr Verb kVerbs[] = {Verb::kWrite, Verb::kSend, Verb::kRead};
    const Verb verb = is_plain ? Verb::kWrite : kVerbs[random_.below(3)];
    const bool is_zeros = is_plain || random_.below(3) != 0;
    const uint32_t source = (is_zeros ? kTargetBytes : 0) + random_.below(kTargetBytes - bytes);
    const uint32_t target = random_.below(kTargetBytes - bytes);
    PostSend post = request(verb, verb == Verb::kRead ? source : target);
    post.pair = post.id = pair;
    ScriptedHost &sender = bed_[host_of(from)], &receiver = bed_[host_of(to)];
    sender.at(time, [=, &sender] {
      sender.post(post, at(verb == Verb::kRead ? target : source, bytes), index_of(from));
    });
    completions_ += verb == Verb::kSend ? 2 : 1;
    if (verb != Verb::kSend) return;
    receiver.at(1us, [=, &receiver] {
      receiver.post(PostReceive{.id = pair, .pair = pair + 1}, at(target, bytes), index_of(to));
    });
  }

  // In short bursts it looks at its memory, and writes over what arrives. Once it writes into what is sent.
  void add_program(uint32_t index) {
    ScriptedHost& host = bed_[index];
    for (int burst = 0; burst < 6; ++burst) {
      const Duration start = any_time();
      for (int step = 0; step < 4; ++step) {
        host.at(start + Duration(random_.below(1'500'000)), [&host, &seen = seen_[index]] {
          seen = mix(seen, std::hash<ByteView>()(ByteView(host.memory).substr(0, kTargetBytes)));
          host.write({0, kTargetBytes}, static_cast<char>(seen | 1));
        });
      }
    }
    const Duration time = 10us + any_time() / 2;
    host.at(time, [&host] { host.write({kTargetBytes + (2 << 20), 2 << 20}, 'y'); });
    if (random_.below(3) == 0) host.watch = {1 << 20, (1 << 20) + 50'000, 1};
  }

  Testbed bed_;
  Random random_;
  uint32_t pairs_ = Testbed::kPair;
  uint64_t completions_ = 0;
  uint64_t seen_[kHosts] = {};
};

class Shortcuts : public testing::TestWithParam<int> {
 protected:
  static void check(Conditions conditions) {
    conditions.hosts = kHosts;
    conditions.nics = kNics;
    conditions.seed = GetParam();
    conditions.takes_shortcuts = false;
    const Outcome general = Mixture(conditions).run();
    EXPECT_EQ(general.briefs, 0);
    conditions.takes_shortcuts = true;
    const Outcome quick = Mixture(conditions).run();
    EXPECT_EQ(quick.digest, general.digest);
    EXPECT_EQ(quick.briefs != 0, conditions.transport == nullptr);
    EXPECT_LT(quick.fetches, general.fetches);
    conditions.horizon_seed = 2 * conditions.seed + 1;
    conditions.restores = true;
    EXPECT_EQ(Mixture(conditions).run().digest, general.digest);
  }
};

TEST_P(Shortcuts, change_nothing_over_roce) { check({}); }

TEST_P(Shortcuts, change_nothing_over_roce_with_loss_and_marks) {
  check({.loss_permille = 2, .marking = {kTimeZero + 20us, kTimeZero + 26us}});
}

TEST_P(Shortcuts, change_nothing_when_sprayed_with_loss_reordering_and_trimming) {
  check({.transport = &nscc_transport, .loss_permille = 5, .trim_permille = 20, .jitter = 2us});
}

TEST_P(Shortcuts, change_nothing_in_order_with_room_for_telemetry) {
  check({.transport = &hpcc_transport, .loss_permille = 2});
}

INSTANTIATE_TEST_SUITE_P(Seeds, Shortcuts, testing::Range(1, 5));

}  // namespace
}  // namespace slowlight::rdma
