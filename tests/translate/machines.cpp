#include "translate/machines.hpp"

#include <fmt/ranges.h>
#include <sys/mman.h>

#include <csignal>

#include "base/check.hpp"
#include "contract/registers.hpp"

namespace slowlight::translate {
namespace {

using contract::kPageBytes;
using contract::kTrapFlag;
using translation::Request;
using Kind = Event::Kind;

constexpr greg_t kResumeFlag = 0x1'0000;  // which only a fault shows
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

// Where translated code leaves to.
extern "C" const char test_on_stop[], test_on_syscall[], test_on_note[];
asm(".pushsection .text\n test_on_stop: ud2\n test_on_syscall: ud2\n test_on_note: ud2\n .popsection");

bool is_code(uint64_t address) { return address - kGuestCode.offset < kGuestCode.bytes; }

void note_signal(Event& event, const RealSignal& signal) {
  event.kind = Kind::kSignal;
  event.number = signal.number;
  if (signal.number == SIGSEGV) event.address = signal.address;
}

bool minds_budget(const Instruction& instruction, uint64_t next) {
  if (instruction.jumps_directly() || instruction.action == Action::kCall)
    return next <= kGuestCode.offset + instruction.offset;
  return instruction.transfers();
}

}  // namespace

FixedMemory::FixedMemory(contract::Region region, int protection, ByteView content) : region_(region) {
  CHECK(mmap(data(), region.bytes, kReadWrite,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0) == data());
  content.copy(data(), region.bytes);
  protect(protection);
}

FixedMemory::~FixedMemory() { munmap(data(), region_.bytes); }
void FixedMemory::protect(int protection) const { CHECK(mprotect(data(), region_.bytes, protection) == 0); }
void FixedMemory::clear() const { CHECK(madvise(data(), region_.bytes, MADV_DONTNEED) == 0); }

std::ostream& operator<<(std::ostream& stream, const Event& event) {
  return stream << fmt::format(
             "kind {} number {} address {:x} count {} data {:x} gs {:x} registers {:x}\n vectors {:x}\n "
             "their upper halves {:x}",
             static_cast<int>(event.kind), event.number, event.address, event.count, event.data_hash,
             event.state.gs_base, fmt::join(event.state.registers, " "),
             fmt::join(event.state.lower_vectors, " "), fmt::join(event.state.upper_vectors, " "));
}

Machine::Machine(ByteView code, ByteView data)
    : code_(kGuestCode, PROT_READ | PROT_EXEC, code), data_(kGuestData, kReadWrite, data) {}

Event Machine::run(const CpuState& state, int64_t count) {
  Event event{.count = count, .state = state};
  advance(event);
  event.state.registers[REG_EFL] &= ~(kResumeFlag | kTrapFlag);
  event.data_hash = std::hash<ByteView>()(data_.view());
  return event;
}

void Machine::change_code(uint64_t address, ByteView bytes) {
  code_.protect(kReadWrite);
  bytes.copy(reinterpret_cast<char*>(address), bytes.size());
  code_.protect(PROT_READ | PROT_EXEC);
}

void NativeMachine::advance(Event& event) {
  auto& registers = event.state.registers;
  const auto stop = [&](Kind kind, Stop why = {}) {
    event.kind = kind;
    event.number = static_cast<int>(why);
  };
  while (is_code(registers[REG_RIP])) {
    const Instruction next = decode(code(), registers[REG_RIP] - kGuestCode.offset);
    if (next.action == Action::kRefuse) return stop(Kind::kStop, next.stop);
    if (next.action == Action::kSyscall || next.action == Action::kStop) {
      ++event.count;
      if (next.stop != Stop::kEmulate) registers[REG_RIP] += std::ssize(next.bytes);
      if (next.action == Action::kStop) return stop(Kind::kStop, next.stop);
      registers[REG_RCX] = registers[REG_RIP];
      registers[REG_R11] = 0;
      return stop(Kind::kSyscall);
    }
    const greg_t before = registers[REG_RIP];
    const uint64_t repetitions = registers[REG_RCX];
    registers[REG_EFL] |= kTrapFlag;
    const RealSignal signal = run_until_signal(event.state);
    if (next.counts_repetitions()) {
      const uint64_t each = next.copies_bytes() ? 8 : 1;
      event.count += static_cast<int64_t>(repetitions / each - registers[REG_RCX] / each);
    }
    if (signal.number != SIGTRAP) return note_signal(event, signal);
    if (next.bytes == "\x9c")
      *reinterpret_cast<uint8_t*>(registers[REG_RSP] + 1) &= ~(kTrapFlag >> 8);  // pushf
    // A string instruction traps after each repetition, and a gather before a lane that will fault.
    if ((next.action == Action::kRepeated || !next.transfers()) && registers[REG_RIP] == before) continue;
    if (++event.count >= 0 && minds_budget(next, registers[REG_RIP])) return stop(Kind::kStop, Stop::kBudget);
  }
  stop(Kind::kLeftCode);
}

TranslatedMachine::TranslatedMachine(ByteView code, ByteView data, Request::Kind pieces, bool is_confined)
    : Machine(code, data),
      pieces_(pieces),
      is_confined_(is_confined),
      cache_({translation::kCacheAddress, translation::kCacheBytes}, kReadWrite | PROT_EXEC),
      state_({contract::page_floor(translation::kStateAddress), kPageBytes}, kReadWrite),
      directory_({translation::kProbes.end(), sizeof(translation::Directory)}, kReadWrite),
      probes_({translation::kProbes.offset + translation::kProbes.bytes / 2, kPageBytes}, PROT_READ),
      neighbour_(kNeighbour, is_confined ? kReadWrite : PROT_NONE) {
  translation::State& state = translation::state();
  state.directory = &directory();
  state.on_stop = reinterpret_cast<uint64_t>(test_on_stop);
  state.on_syscall = reinterpret_cast<uint64_t>(test_on_syscall);
  state.on_note = reinterpret_cast<uint64_t>(test_on_note);
  drop_cache();
}

translation::Directory& TranslatedMachine::directory() const {
  return *reinterpret_cast<translation::Directory*>(directory_.data());
}

void TranslatedMachine::drop_cache() {
  cache_.clear();
  directory_.clear();
  pages_.clear();
  translator_ = std::make_unique<Translator>(cache_.data(), 1);
}

void TranslatedMachine::change_code(uint64_t address, ByteView bytes) {
  Machine::change_code(address, bytes);
  for (uint64_t page = contract::page_floor(address - translation::kOverhangBytes);
       page < address + bytes.size(); page += kPageBytes) {
    directory().forget(page);
    pages_[page].is_known = false;
  }
}

translation::Reply TranslatedMachine::ask(Request request, ByteView bytes) {
  ++requests_;
  return translator_->serve({}, request, bytes,
                            [&](contract::BlobId, contract::Region) { return Bytes(code()); });
}

void TranslatedMachine::find(uint64_t address) {
  const uint64_t origin = pieces_ == Request::Kind::kFile ? kGuestCode.offset : contract::page_floor(address);
  const auto offset = static_cast<uint32_t>(address - origin);
  Page& page = pages_[origin];
  if (!page.is_known || translation::entry_of(page.piece, offset) == 0) {
    const Request request{.kind = page.is_known ? Request::Kind::kMore : pieces_,
                          .offset = offset,
                          .piece = page.piece,
                          .bytes = kGuestCode.bytes,
                          .is_confined = is_confined_,
                          .orders_accesses = access_lead_.has_value(),
                          .notes_accesses = notes_accesses_};
    const ByteView text = code().substr(origin - kGuestCode.offset, kPageBytes + translation::kOverhangBytes);
    page = {ask(request, text).piece, true};
  }
  directory().add(address, page.piece, origin);
}

contract::Region TranslatedMachine::reach_of(const translation::Note& note, const contract::Operand& operand,
                                             const CpuState& cpu) {
  using contract::Operand;
  constexpr int kByNumber[] = {REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI,
                               REG_R8,  REG_R9,  REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15};
  const translation::State& state = translation::state();
  const auto part = [&](uint8_t number) -> uint64_t {
    if (number == kR10 || number == kR11) return number == kR10 ? state.r10 : state.r11;
    if (number < Operand::kRip) return cpu.registers[kByNumber[number]];
    return number == Operand::kRip ? state.origin + note.offset + note.length : 0;
  };
  const uint64_t address = part(operand.base) + part(operand.index) * operand.scale + operand.number;
  const uint64_t segment = operand.kind == Operand::Kind::kFsMemory   ? cpu.fs_base
                           : operand.kind == Operand::Kind::kGsMemory ? state.gs_base
                                                                      : 0;
  return {segment + (operand.is_short ? static_cast<uint32_t>(address) : address), operand.bytes};
}

// Code that orders its accesses stops at a note. Any other goes on, and may then change only what it has
// noted.
RealSignal TranslatedMachine::run_past_notes(CpuState& cpu, bool is_step) {
  translation::State& state = translation::state();
  auto& registers = cpu.registers;
  for (const translation::Note* note = nullptr;;) {
    Bytes expected(notes_accesses_ && !is_step ? data() : ByteView());
    std::vector<contract::Region> written;
    for (uint32_t i = 0; note && i < note->count; ++i) {
      if (note->operands[i].is_written) written.push_back(reach_of(*note, note->operands[i], cpu));
    }
    const RealSignal signal = run_until_signal(cpu);
    for (const contract::Region& place : written) {
      for (uint64_t i = 0, at = place.offset - kGuestData.offset; i < place.bytes; ++i, ++at) {
        if (at < expected.size()) expected[at] = data()[at];
      }
    }
    CHECK(expected.empty() || expected == data());
    if (reinterpret_cast<const char*>(registers[REG_RIP]) != test_on_note) return signal;
    note = reinterpret_cast<const translation::Note*>(translation::kCacheAddress + registers[REG_R11]);
    ++notes_;
    const uint64_t resume = translation::kCacheAddress + note->resume;
    registers[REG_RIP] = static_cast<greg_t>(resume);
    if (notes_accesses_) continue;
    state.count = std::exchange(registers[REG_R10], state.r10);
    registers[REG_R11] = static_cast<greg_t>(state.r11);
    registers[REG_RIP] = reinterpret_cast<greg_t>(test_on_stop);
    state.rip = state.origin + note->offset;
    state.stop = Stop::kAccess;
    return signal;
  }
}

std::optional<Kind> TranslatedMachine::enter(Event& event, uint64_t routine, bool lends_fs) {
  translation::State& state = translation::state();
  auto& registers = event.state.registers;
  state.count = event.count;
  state.access_lead = access_lead_.value_or(0);
  state.rip = std::exchange(registers[REG_RIP], routine);
  state.gs_base =
      std::exchange(event.state.gs_base,
                    translation::gs_base_for(kWindow.offset, reinterpret_cast<uint64_t>(probes_.data())));
  const uint64_t fs_base = event.state.fs_base;
  if (lends_fs) event.state.fs_base = state.gs_base;
  const RealSignal signal = run_past_notes(event.state, routine == translation::kEnterStep);
  if (lends_fs) event.state.fs_base = fs_base;
  const auto* place = reinterpret_cast<const char*>(registers[REG_RIP]);
  translation::Fault fault{};
  if (place == test_on_syscall) {
    state.rip = registers[REG_RCX];
    registers[REG_R11] = 0;
  } else if (place != test_on_stop) {
    CHECK(translation::is_translated_code(registers[REG_RIP]));
    fault = translation::recover(registers.data());
  }
  const bool is_nowhere = place == test_on_stop && !translation::is_canonical(state.rip);
  if (is_nowhere) translation::undo_transfer(reinterpret_cast<uint64_t&>(registers[REG_RSP]));
  registers[REG_RIP] = static_cast<greg_t>(state.rip);
  event.state.gs_base = state.gs_base;
  event.count = state.count;
  event.number = is_nowhere ? SIGSEGV : 0;

  if (is_nowhere) return Kind::kSignal;
  if (place == test_on_syscall) return Kind::kSyscall;
  if (place == test_on_stop) {
    if (state.stop == Stop::kMiss || state.stop == Stop::kStepped) return std::nullopt;
    if (state.stop == Stop::kAccess) stopped_accesses_.push_back(state.rip - kGuestCode.offset);
    if (state.stop == Stop::kToStep || state.stop == Stop::kAccess) return step(event, is_confined_);
    event.number = static_cast<int>(state.stop);
    return Kind::kStop;
  }
  if (fault.cause == Cause::kReturn) return std::nullopt;
  if (fault.cause == Cause::kStrayStack) return is_code(state.rip) ? step(event, is_confined_) : std::nullopt;
  if (fault.cause == Cause::kInstruction || fault.cause == Cause::kTrapFlag) {
    note_signal(event, signal);
    return Kind::kSignal;
  }
  // As if the host had taken a process of its own.
  failed_checks_.push_back(fault);
  neighbour_.protect(PROT_NONE);
  const std::optional<Kind> kind = step(event, false);
  neighbour_.protect(kReadWrite);
  return kind;
}

std::optional<Kind> TranslatedMachine::step(Event& event, bool is_confined) {
  const ByteView text =
      code().substr(event.state.registers[REG_RIP] - kGuestCode.offset, translation::kInstructionBytesMax);
  const translation::Reply reply = ask({.kind = Request::Kind::kStep, .is_confined = is_confined}, text);
  translation::state().step = translation::kCacheAddress + reply.entry;
  return enter(event, translation::kEnterStep, reply.effect.borrows_fs);
}

void TranslatedMachine::advance(Event& event) {
  const bool by_steps = pieces_ == Request::Kind::kStep;
  std::optional<Kind> kind;
  while (!kind && is_code(event.state.registers[REG_RIP])) {
    if (!by_steps) find(event.state.registers[REG_RIP]);
    kind = by_steps ? step(event, is_confined_) : enter(event, translation::kEnter);
  }
  event.kind = kind.value_or(Kind::kLeftCode);
}

}  // namespace slowlight::translate
