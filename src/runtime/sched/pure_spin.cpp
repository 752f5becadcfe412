#include "runtime/sched/pure_spin.hpp"

#include <array>
#include <bit>
#include <optional>

#include "base/random.hpp"
#include "contract/suspects.hpp"
#include "runtime/cpu/operand_address.hpp"
#include "runtime/memory/code_guard.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/starving.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kRoundStepsMax = 512;
constexpr uint32_t kStepsMax = 3 * kRoundStepsMax;  // to get into a round, to make it, and to reach its point

struct State {
  uint64_t lot;      // drawn from the time and the registers, but for the flags, which CPUs set differently
  uint64_t changes;  // a hash of how memory differs from what it was when the watch began
  std::array<uint64_t, sizeof(Registers) / sizeof(uint64_t)> registers;

  bool operator==(const State&) const = default;
};

// What an instruction may write.
struct Word {
  uint64_t address = 0;
  uint8_t bytes[8] = {};

  static Word at(uint64_t address) {
    Word word{address};
    code_at(address).bytes.copy(reinterpret_cast<char*>(word.bytes), sizeof word.bytes);
    return word;
  }

  // For State::changes. It leaves out the bytes that `counted` has too.
  uint64_t changes(const Word* counted = nullptr) const {
    const Word now = at(address);
    uint64_t hash = 0;
    for (size_t i = 0; i < sizeof bytes; ++i) {
      if (!counted || address + i - counted->address >= sizeof bytes)
        hash ^= mix(address + i, bytes[i]) ^ mix(address + i, now.bytes[i]);
    }
    return hash;
  }
};

// No wait comes between its steps.
struct Watch {
  bool is_on;
  uint32_t steps;
  uint32_t looked_until;  // the steps up to the last that had an operand in memory
  uint64_t changes;
  Word operand, pushed;
  std::optional<State> point;  // once the round is known
};
Watch watch;
State recent[kRoundStepsMax];

State state_of(Registers registers) {
  State state{mix(now().time_since_epoch().count(), registers.rip), watch.changes,
              std::bit_cast<decltype(State::registers)>(registers)};
  for (unsigned i = 0; i < 16; ++i) state.lot = mix(state.lot, registers.encoded(i));
  return state;
}

// By opcode. m: it has a ModRM byte; .: it has none; blank: it may do more than Watch can see.
constexpr std::string_view kPlainOpcodes =
    "mmmm..  mmmm..  mmmm..  mmmm..  mmmm..  mmmm..  mmmm..  mmmm..  "
    "                ................   m    .m.m    ................"
    "mm mmmmmmmmm .  ..........              ..      ................"
    "mm..  mm .      mmmm            ....    .. .          mm      mm";
constexpr std::string_view kPlainSecondOpcodes =
    "                        .     ..                                "
    "mmmmmmmmmmmmmmmm                                                "
    "................mmmmmmmmmmmmmmmm               mmm    mm  m mmmm"
    "mm                                                              ";
static_assert(kPlainOpcodes.size() == 256 && kPlainSecondOpcodes.size() == 256);

char form_of(abi::CodeBytes opcode) {
  const uint8_t variant = opcode[1] >> 3 & 7;
  if (opcode[0] == 0x0f) {
    const bool is_fence = opcode[1] == 0xae && opcode[2] >= 0xe8;
    return is_fence ? '.' : kPlainSecondOpcodes[opcode[1]];
  }
  const bool goes_far = opcode[0] == 0xff && (variant == 3 || variant == 5);
  return goes_far || ((opcode[0] & 0xfe) == 0xc6 && variant != 0) ? ' ' : kPlainOpcodes[opcode[0]];
}

bool prepare(Registers registers) {
  const abi::CodeBytes code = code_at(registers.rip);
  const abi::Prefixes prefixes = abi::decode_prefixes(code);
  const size_t length = abi::instruction_length(code);
  const char form = form_of(code.from(prefixes.bytes));
  if (length == 0 || length > code.bytes.size() || form == ' ') return false;
  recent[watch.steps++ % kRoundStepsMax] = state_of(registers);
  watch.operand = watch.pushed = Word::at(registers.rsp - sizeof(uint64_t));
  const size_t modrm_at = prefixes.bytes + 1 + (code[prefixes.bytes] == 0x0f);
  if (form == 'm' && code[modrm_at] < 0xc0) {
    const auto* modrm = reinterpret_cast<const uint8_t*>(registers.rip + modrm_at);
    watch.operand = Word::at(operand_address(prefixes, modrm, registers.rip + length, registers));
    watch.looked_until = watch.steps;
  }
  return true;
}

// Of the states from that step on, the one with the least lot that no other shares. A fixed point might be
// one at which the thread holds a lock.
std::optional<State> draw_point(uint32_t first) {
  const State* point = nullptr;
  for (uint32_t step = first; step < watch.steps; ++step) {
    const State& state = recent[step % kRoundStepsMax];
    bool wins = !point || state.lot < point->lot;
    for (uint32_t other = first; wins && other < watch.steps; ++other)
      wins = other == step || recent[other % kRoundStepsMax].lot != state.lot;
    if (wins) point = &state;
  }
  return point ? std::optional(*point) : std::nullopt;
}

// In the round that this state closes, if that round looks at memory.
std::optional<State> find_point(const State& state) {
  for (uint32_t step = watch.steps; step-- > 0 && watch.steps - step <= kRoundStepsMax;) {
    if (recent[step % kRoundStepsMax] == state)
      return watch.looked_until > step ? draw_point(step) : std::nullopt;
  }
  return std::nullopt;
}

bool could_be_ended() {
  Process& process = this_process();
  const SignalAction& at_end = process.action(SIGTERM);
  return this_host().programs_alive > 1 || process.threads.front() != process.threads.back() ||
         !process.timers.empty() || !(at_end.is_default() || at_end.ignores());
}

}  // namespace

bool watch_for_spin(const Registers& registers) {
  watch = {};
  return watch.is_on = could_be_ended() && prepare(registers);
}

Spinning follow_spin(int signal, const siginfo_t& info, greg_t* context) {
  const bool has_stepped = signal == SIGTRAP && info.si_code == TRAP_TRACE;
  if (!watch.is_on || (!has_stepped && abi::is_in_runtime(context[REG_RIP]))) return Spinning::kUnwatched;
  watch.is_on = false;
  context[REG_EFL] &= ~kTrapFlag;
  if (!has_stepped) return Spinning::kUnwatched;

  Registers registers{};
  registers.load(context);
  watch.changes ^= watch.operand.changes() ^ watch.pushed.changes(&watch.operand);
  const State state = state_of(registers);
  if (!watch.point) watch.point = find_point(state);
  if (watch.point == state) return Spinning::kProven;
  watch.is_on = watch.steps < kStepsMax && prepare(registers);
  if (watch.is_on) context[REG_EFL] |= kTrapFlag;
  return Spinning::kUndecided;
}

void yield_in_spin() {
  note_unsupported("a loop that waits with no call and no pause (is exact, but slow)");
  await_event();
  charge_fruitless_call(Intent::kWaiting);
  yield_while_waiting();
  this_thread().may_spin = true;
}

}  // namespace slowlight::runtime
