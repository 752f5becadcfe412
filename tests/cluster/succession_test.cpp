// SLOWLIGHT_SEEDS is as in simulation_test.cpp.
#include <gtest/gtest.h>

#include "cluster/seeds.hpp"
#include "cluster/simulated_succession.hpp"
#include "cluster/standby/notes.hpp"
#include "cluster/standby/voter.hpp"
#include "cluster/store/ledger.hpp"

namespace slowlight {

bool SimulatedSuccession::can_dial(MachineId from, MachineId to) const {
  return is_up(to) && !world_.is_cut(from, to) && !world_.is_cut(to, from);
}

SimulatedSuccession::Socket& SimulatedSuccession::connect(const LifePtr& from, MachineId to) {
  const auto open = [this](const LifePtr& life) -> Socket& {
    return sockets_.emplace_back(Socket{.life = life, .inbox = std::make_shared<Pipe>(world_, life, 4ms)});
  };
  Socket& near = open(from);
  near.other = &open(machines_[to].life);
  near.other->other = &near;
  return near;
}

void SimulatedSuccession::send(Socket& from, Bytes bytes) {
  if (!from.is_open) return;
  from.is_open = !bytes.empty();
  from.other->inbox->push([this, &from, &to = *from.other, bytes = std::move(bytes)] {
    if (!to.is_open) return true;
    if (world_.is_cut(from.life->machine, to.life->machine)) return false;
    to.is_open = !bytes.empty();
    to.is_open ? to.on_message(bytes) : to.on_closed();
    return true;
  });
}

LifePtr SimulatedSuccession::begin_life(MachineId id, std::function<void()> on_tick) {
  machines_[id].life = std::make_shared<Life>(Life{id});
  world_.every(kStep, machines_[id].life, std::move(on_tick));
  return machines_[id].life;
}

void SimulatedSuccession::note(MachineId id, const std::string& text) {
  report_.log += fmt::format("{:8.3f} {}: {}\n", to_seconds(world_.now()), id, text);
}

void SimulatedSuccession::crash(MachineId id) {
  end_life(id);
  world_.after(world_.up_to(world_.one_in(2) ? 300ms : 3s), nullptr, [this, id] {
    if (!is_up(id)) start(id);
  });
}

void SimulatedSuccession::inject_fault() {
  if (world_.now() >= calm_at_) return;
  world_.after(world_.up_to(world_.one_in(3) ? 300ms : 3s), nullptr, [this] { inject_fault(); });
  const MachineId id = world_.random.below(world_.one_in(2) ? kHeads : machines_.size());
  Machine& machine = machines_[id];
  const WallDuration length = world_.up_to(6s);
  if (world_.one_in(2)) {
    const uint64_t side = world_.random.next() | 1 << id;
    const uint64_t others = ~side & (world_.one_in(3) ? (1 << kHeads) - 1 : UINT64_MAX);
    const bool is_one_way = world_.one_in(2);
    note(id, fmt::format("* {:b} is cut from {:b}, one way: {}", side % 512, others % 512, is_one_way));
    const auto cut = [&](MachineId from, MachineId to) {
      world_.after(length, nullptr,
                   [this, made = world_.cuts.emplace(from, to)] { world_.cuts.erase(made); });
    };
    for (MachineId near = 0; near < machines_.size(); ++near) {
      for (MachineId far = 0; far < machines_.size(); ++far) {
        if ((side >> near & others >> far & 1) == 0) continue;
        cut(near, far);
        if (!is_one_way) cut(far, near);
      }
    }
  } else if (world_.one_in(3)) {
    note(id, "* paused");
    machine.life->paused_until = world_.now() + length;
  } else if (is_up(id)) {
    note(id, "* killed");
    crash(id);
    if (world_.one_in(2)) return;
    machine.boot = world_.random.next();
    machine.disk.lose_power(world_.random.next());
    if (!world_.one_in(2)) return;
    machine.disk = std::exchange(machine.backup,
                                 static_cast<SimulatedDisk&>(machine.disk));  // which is empty the first time
    machine.folder = machine.boot;
  }
}

void SimulatedSuccession::rot(SimulatedEpochDisk& ledger) {
  constexpr const char* kKinds[] = {".segments", ".manifest", ".joined"};
  for (uint64_t flips = 1 + world_.random.below(3); flips > 0; --flips)
    ledger.corrupt(kKinds[world_.random.below(std::size(kKinds))], world_.random);
}

void SimulatedSuccession::operate() {
  if (world_.now() - last_led_ < 7s) return;
  for (MachineId id = 0; id < kHeads; ++id) crash(id);
  const MachineId id = world_.random.below(kHeads);
  if (!load_run(machines_[id].disk)) store_run(machines_[id].disk, {.id = 7});
  note(id, "* resumed");
  ++report_.resumes;
  last_led_ = world_.now();
  succeeded_.clear();
  lead(id, false);
}

void SimulatedSuccession::on_takeover(MachineId id, Term from) {
  ++report_.takeovers;
  report_.rivalries += std::ranges::any_of(machines_, [](const Machine& each) { return each.leading; });
  require(succeeded_.emplace(from.number, from.nonce).second, "two standbys took over from one coordinator");
  SimulatedEpochDisk durable = machines_[id].disk.after_power_cut(world_.random.next());
  const auto history = load_history(durable);
  require(history && (shown_.empty() || history->end() >= shown_.back().end), "a shown commit was lost");
}

void SimulatedSuccession::on_published(uint64_t reign, const Manifest& manifest) {
  if (reign == reigns_) return shown_.push_back(manifest);
  require(inherited_.contains(manifest.identity()), "an old coordinator showed what its successor lacks");
}

void SimulatedSuccession::on_complete(MachineId id) {
  const History history = load_history(machines_[id].disk).value();
  ToyLog log;
  for (const Manifest& manifest : history.epochs) log.add(load_epoch(machines_[id].disk, manifest));
  require(log.reached == kToyStop && log.hashes == toy_result(),
          "the results differ from the undisturbed run's");
  is_over_ = true;
}

SimulatedSuccession::Report SimulatedSuccession::run() try {
  store_run(machines_[0].disk, {.id = 7});
  lead(0, false);
  for (MachineId id = 1; id < machines_.size(); ++id) start(id);
  world_.after(500ms + world_.up_to(1s), nullptr, [this] { inject_fault(); });
  world_.every(1s, nullptr, [this] { operate(); });
  while (!is_over_) {
    world_.step();
    require(world_.now() < calm_at_ + 120s, "the run never ends");
  }
  return report_;
} catch (const Violation& violation) {
  report_.violation = violation.what;
  return report_;
}

namespace {

TEST(Succession, every_schedule_keeps_the_promises) {
  const auto [first, count] = seeds(600);
  SimulatedSuccession::Report total;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const auto report = SimulatedSuccession(seed, SimulatedSuccession::Bug::kNone).run();
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
    total.takeovers += report.takeovers;
    total.rivalries += report.rivalries;
    total.resumes += report.resumes;
    total.recalls += report.recalls;
    EXPECT_EQ(report.mendings, 0) << "the notes differ from the folder, in schedule " << seed;
  }
  fmt::print("{} takeovers, {} beside a live coordinator; {} resumes\n", total.takeovers, total.rivalries,
             total.resumes);
  EXPECT_GE(total.rivalries, count / 50);
  EXPECT_GE(total.recalls, total.takeovers / 2);
}

TEST(Succession, a_standby_mends_the_damage_that_it_finds_after_its_takeover) {
  const auto [first, count] = seeds(200);
  uint32_t mendings = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedSuccession succession(seed, SimulatedSuccession::Bug::kNone);
    succession.has_rotting_standbys = true;
    const auto report = succession.run();
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
    mendings += report.mendings;
  }
  fmt::print("{} takeovers were halted to mend the folder\n", mendings);
  EXPECT_GE(mendings, count / 20);
}

TEST(Succession, dead_terms_break_no_promise) {
  const auto [first, count] = seeds(200);
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedSuccession succession(seed, SimulatedSuccession::Bug::kNone);
    succession.has_dead_terms = true;
    const auto report = succession.run();
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
  }
}

TEST(Succession, planted_bugs_are_found) {
  using enum SimulatedSuccession::Bug;
  for (const auto bug : {kVoterOutlivesItsMemory, kStandbyConfirmsBeforeFsync, kEveryVoteCounts}) {
    constexpr uint64_t kSchedulesMax = 20'000;
    uint64_t seed = 0;
    while (seed < kSchedulesMax && SimulatedSuccession(seed, bug).run().violation.empty()) ++seed;
    fmt::print("bug {} shows in schedule {}\n", static_cast<int>(bug), seed);
    EXPECT_LT(seed, kSchedulesMax);
  }
}

TEST(Office, a_crash_at_any_step_leaves_the_old_term_or_the_new) {
  for (uint32_t step = 1; step < 20; ++step) {
    SimulatedDisk ledger;
    Office{{7, 1}, "standby"}.store(ledger);
    ledger.stop_after(step);
    try {
      Office{{7, 2}, "standby"}.store(ledger);
    } catch (const Error&) {
      ASSERT_TRUE(ledger.has_stopped());
    }
    ledger.restart();
    EXPECT_EQ(Office::in(ledger).rival, "standby");
    ledger.lose_power(step);
    EXPECT_EQ(Office::in(ledger).rival, "standby");
  }
}

TEST(Voter, an_outranked_coordinator_can_remove_and_end_nothing) {
  Message reply;
  Voter voter(1, [&](const Message& message) { reply = message; });
  voter.on_connected();
  EXPECT_TRUE(voter.admit({.body = message::Reign{{7, 1}}}));
  EXPECT_TRUE(voter.admit({.body = message::Prune{7}}));
  voter.answer_standby({.term = {7, 3}});
  for (const Message& order : std::vector<Message>{{.body = message::Prune{7}},
                                                   {.body = message::Forget{7}},
                                                   {.body = message::Release{7, true}},
                                                   {.body = message::Dismiss{}},
                                                   {.body = message::RunEpoch{}}}) {
    EXPECT_FALSE(voter.admit(order));
    EXPECT_EQ(std::get<message::Outranked>(std::exchange(reply, {}).body).by.number, 3);
  }

  voter.on_connected();  // to one that has no term, such as a backup from before the standby
  EXPECT_FALSE(voter.admit({.body = message::RollCall{7}}));
  EXPECT_TRUE(voter.admit({.body = message::RollCall{8}}));
}

}  // namespace
}  // namespace slowlight
