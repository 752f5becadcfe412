#include "runtime/exec/spin_watch.hpp"

#include <array>
#include <bit>
#include <optional>

#include "base/random.hpp"
#include "contract/suspects.hpp"
#include "runtime/cpu/operand_address.hpp"
#include "runtime/exec/code_pages.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/starving.hpp"

namespace slowlight::runtime {
namespace {

uint64_t hash_of(const VectorState& state) {
  uint64_t hash = mix(state.legacy.swd, state.legacy.ftw, state.legacy.mxcsr);
  const auto add = [&](const auto& registers) {
    for (const uint64_t word : std::bit_cast<std::array<uint64_t, sizeof registers / 8>>(registers))
      hash = mix(hash, word);
  };
  add(state.legacy._st);
  add(state.legacy._xmm);
  add(state.upper_halves);
  return hash;
}

// By opcode. m: it has a ModRM byte; v: so has this vector instruction; .: it has none; blank: it may do more
// than a watch can see.
constexpr std::string_view kPlainOpcodes =
    "mmmm..  mmmm..  mmmm..  mmmm..  mmmm..  mmmm..  mmmm..  mmmm..  "
    "                ................   m    .m.m    ................"
    "mm mmmmmmmmm .  ..........              ..      ................"
    "mm..  mm .      mmmm            ....    .. .          mm      mm";
constexpr std::string_view kPlainSecondOpcodes =
    "             .  vvvvvvvv.     ..        vvvvvvvv                "
    "mmmmmmmmmmmmmmmmvv  vvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvv.    vvvv"
    "................mmmmmmmmmmmmmmmm   mmm      mm mmm    mmm m mmmm"
    "mmvmvvv ........vvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvv vvvvvvv ";
static_assert(kPlainOpcodes.size() == 256 && kPlainSecondOpcodes.size() == 256);

struct Opcode {
  bool has_vex = false;
  unsigned map = 0;  // as VEX counts them
  size_t at = 0;
};

// Adds the register bits of a VEX prefix to the others.
Opcode find_opcode(abi::CodeBytes code, abi::Prefixes& prefixes) {
  const size_t at = prefixes.bytes;
  const uint8_t second = code[at + 1];
  if (code[at] == abi::kShortVex.original) return {true, 1, at + 2};
  if (code[at] == abi::kLongVex.original) {
    prefixes.rex = ~second >> 5 & 7;
    return {true, second & 31U, at + 3};
  }
  if (code[at] != 0x0f) return {false, 0, at};
  return second == 0x38   ? Opcode{false, 2, at + 2}
         : second == 0x3a ? Opcode{false, 3, at + 2}
                          : Opcode{false, 1, at + 1};
}

// Under VEX, some opcodes work on AVX-512's masks.
char form_of(const Opcode& opcode, uint8_t byte, uint8_t next) {
  constexpr uint8_t kZeroUpper = 0x77, kFirstDirectStore = 0xf8;
  if (opcode.map == 2) return byte < kFirstDirectStore ? 'v' : ' ';
  if (opcode.map == 3) return byte >> 4 != 3 || byte >= 0x38 ? 'v' : ' ';
  if (opcode.has_vex && (opcode.map != 1 || (kPlainSecondOpcodes[byte] != 'v' && byte != kZeroUpper)))
    return ' ';
  if (opcode.map == 1) {
    const bool is_fence = byte == 0xae && next >= 0xe8;
    return is_fence ? '.' : kPlainSecondOpcodes[byte];
  }
  const uint8_t variant = next >> 3 & 7;
  const bool goes_far = byte == 0xff && (variant == 3 || variant == 5);
  return goes_far || ((byte & 0xfe) == 0xc6 && variant != 0) ? ' ' : kPlainOpcodes[byte];
}

bool could_be_ended() {
  Process& process = this_process();
  const SignalAction& at_end = process.action(SIGTERM);
  return this_host().programs_alive > 1 || process.threads.front() != process.threads.back() ||
         !process.timers.empty() || !this_host().file_owners.empty() ||
         !(at_end.is_default() || at_end.ignores()) || this_host().terminated;
}

bool watches_device() { return this_host().rdma && this_host().rdma->watches_any(); }

}  // namespace

SpinWatch::Word SpinWatch::Word::at(uint64_t address, size_t size) {
  Word word{address, size};
  for (size_t i = 0; i < size; i += kPlainBytes)
    code_at(address + i).bytes.copy(reinterpret_cast<char*>(word.bytes + i), kPlainBytes);
  return word;
}

uint64_t SpinWatch::Word::changes(const Word* counted) const {
  const Word now = at(address, size);
  uint64_t hash = 0;
  for (size_t i = 0; i < size; ++i) {
    if (!counted || address + i - counted->address >= counted->size)
      hash ^= mix(address + i, bytes[i]) ^ mix(address + i, now.bytes[i]);
  }
  return hash;
}

SpinWatch::State SpinWatch::state_of(Registers registers, std::optional<uint64_t> vectors) const {
  return {lot_of(registers), changes_, vectors, std::bit_cast<decltype(State::registers)>(registers)};
}

bool SpinWatch::prepare(Registers registers, const State& state) {
  const abi::CodeBytes code = code_at(registers.rip);
  abi::Prefixes prefixes = abi::decode_prefixes(code);
  const size_t length = abi::instruction_length(code);
  const Opcode opcode = find_opcode(code, prefixes);
  const size_t modrm_at = opcode.at + 1;
  const char form = form_of(opcode, code[opcode.at], code[modrm_at]);
  if (length == 0 || length > code.bytes.size() || form == ' ') return false;
  recent_[steps_++ % kRoundStepsMax] = state;
  operand_ = pushed_ = Word::at(registers.rsp - sizeof(uint64_t), Word::kPlainBytes);
  if (form != '.' && code[modrm_at] < 0xc0) {
    const auto* modrm = reinterpret_cast<const uint8_t*>(registers.rip + modrm_at);
    operand_ = Word::at(operand_address(prefixes, modrm, registers.rip + length, registers),
                        form == 'v' ? Word::kVectorBytes : Word::kPlainBytes);
  }
  if (Rdma* rdma = this_host().rdma) rdma->watch(operand_.address, operand_.size);
  return true;
}

// Of the states from that step on, the one with the least lot that no other shares. A fixed point might be
// one at which the thread holds a lock.
std::optional<SpinWatch::State> SpinWatch::draw_point(uint32_t first) const {
  const State* point = nullptr;
  for (uint32_t step = first; step < steps_; ++step) {
    const State& state = recent_[step % kRoundStepsMax];
    bool wins = !point || state.lot < point->lot;
    for (uint32_t other = first; wins && other < steps_; ++other)
      wins = other == step || recent_[other % kRoundStepsMax].lot != state.lot;
    if (wins) point = &state;
  }
  return point ? std::optional(*point) : std::nullopt;
}

// In the round that this state closes.
std::optional<SpinWatch::State> SpinWatch::find_point(const State& state) const {
  for (uint32_t step = steps_; step-- > 0 && steps_ - step <= kRoundStepsMax;) {
    if (recent_[step % kRoundStepsMax] == state) return draw_point(step);
  }
  return std::nullopt;
}

bool SpinWatch::begin(const Registers& registers) {
  steps_ = 0;
  changes_ = 0;
  point_.reset();
  Rdma* rdma = this_host().rdma;
  if (rdma) rdma->begin_watch();
  return is_on_ = (rdma || could_be_ended()) && prepare(registers, state_of(registers, std::nullopt));
}

bool SpinWatch::proves_spin(const Registers& registers) {
  VectorState vectors{};
  vectors.save();
  changes_ ^= operand_.changes() ^ pushed_.changes(&operand_);
  const State state = state_of(registers, hash_of(vectors));
  if (!point_) point_ = find_point(state);
  is_on_ = point_ != state && steps_ < kStepsMax && prepare(registers, state);
  return point_ == state && (watches_device() || could_be_ended());
}

uint64_t lot_of(Registers registers) {
  uint64_t lot = mix(now().time_since_epoch().count(), registers.rip);
  for (unsigned i = 0; i < 16; ++i) lot = mix(lot, registers.encoded(i));
  return lot;
}

void yield_in_spin() {
  if (!watches_device()) note_unsupported("a loop that waits with no call and no pause (is exact, but slow)");
  {
    const OnlyWatchedAccesses only_watched;
    await_event();
  }
  charge_fruitless_call(Intent::kWaiting);
  yield_while_waiting();
  this_thread().may_spin = true;
}

}  // namespace slowlight::runtime
