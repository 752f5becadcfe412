// Random programs run natively and translated. At every fault, call and end of a budget, both must show the
// same registers, flags, memory and count.
#include <gtest/gtest.h>

#include <csignal>
#include <cstdlib>

#include "translate/random_program.hpp"

namespace slowlight::translate {
namespace {

using Pieces = translation::Request::Kind;

constexpr size_t kEvents = 400;

struct Disturbance {
  bool drops_cache = false;
  bool changes_code = false;
  bool orders_accesses = false;
  bool notes_accesses = false;
};

std::vector<Event> history(Machine& machine, const RandomProgram& program, uint64_t seed,
                           Disturbance disturbance) {
  Random random(mix(seed, 2));
  std::vector<Event> events;
  CpuState state = program.random_state(random);
  while (events.size() < kEvents) {
    const Event& event = events.emplace_back(machine.run(state, -static_cast<int64_t>(random.below(40))));
    const bool can_go_on =
        event.kind == Event::Kind::kStop && event.number == static_cast<int>(Stop::kBudget);
    state = can_go_on && random.below(4) != 0 ? event.state : program.random_state(random);
    for (int left = disturbance.changes_code ? 4 : 0; left != 0; --left) {
      const uint32_t constant = program.constants[random.below(program.constants.size())] + random.below(4);
      machine.change_code(kGuestCode.offset + constant, Bytes(1, static_cast<char>(random.next())));
    }
    auto* translated = dynamic_cast<TranslatedMachine*>(&machine);
    if (random.below(16) == 0 && disturbance.drops_cache && translated) translated->drop_cache();
  }
  return events;
}

void compare(uint64_t first_seed, std::initializer_list<Pieces> ways, Disturbance disturbance) {
  const uint64_t seeds = strtoull(getenv("SLOWLIGHT_SEEDS") ?: "12", nullptr, 10);
  for (uint64_t seed = first_seed; seed < first_seed + seeds; ++seed) {
    const RandomProgram program(seed);
    const std::vector<Event> expected =
        history(*std::make_unique<NativeMachine>(program.code, program.data), program, seed, disturbance);
    const size_t faults = std::ranges::count(expected, Event::Kind::kSignal, &Event::kind);
    ASSERT_TRUE(faults > kEvents / 20 && faults < kEvents - kEvents / 20) << faults;
    for (const Pieces pieces : ways) {
      for (const bool is_confined : {false, true}) {
        TranslatedMachine machine(program.code, program.data, pieces, is_confined);
        if (disturbance.orders_accesses) machine.order_accesses(seed % 50);
        if (disturbance.notes_accesses) machine.note_accesses();
        const std::vector<Event> events = history(machine, program, seed, disturbance);
        ASSERT_EQ(machine.notes() != 0, disturbance.notes_accesses || disturbance.orders_accesses);
        for (size_t i = 0; i < kEvents; ++i) {
          ASSERT_EQ(events[i], expected[i]) << "seed " << seed << ", event " << i << ", pieces "
                                            << static_cast<int>(pieces) << ", confined " << is_confined;
        }
      }
    }
  }
}

TEST(Differential, files_pages_and_steps_run_as_the_cpu_does) {
  compare(0, {Pieces::kFile, Pieces::kPage, Pieces::kStep}, {});
}

TEST(Differential, dropping_the_cache_changes_nothing) {
  compare(1 << 20, {Pieces::kFile, Pieces::kPage}, {.drops_cache = true});
}

TEST(Differential, stops_at_accesses_change_nothing) {
  compare(3 << 20, {Pieces::kFile, Pieces::kPage}, {.orders_accesses = true});
}

TEST(Differential, notes_tell_of_every_store_and_change_nothing) {
  compare(4 << 20, {Pieces::kFile}, {.notes_accesses = true});
}

TEST(Differential, changed_code_takes_effect) { compare(2 << 20, {Pieces::kPage}, {.changes_code = true}); }

}  // namespace
}  // namespace slowlight::translate
