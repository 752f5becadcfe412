#include "supervisor/patch/patcher.hpp"

#include <algorithm>

#include "contract/abi.hpp"
#include "contract/estimates.hpp"
#include "contract/protocol.hpp"
#include "contract/suspects.hpp"
#include "files/elf_file.hpp"
#include "supervisor/patch/jump_targets.hpp"
#include "supervisor/process/raw.hpp"

namespace slowlight::supervisor {
namespace {

using Kind = Instruction::Kind;
using namespace std::string_view_literals;

constexpr size_t kMovedBeforeMax = 8;
constexpr char kBreakpoint = '\xcc', kReturn = '\xc3';

// Unwinders and debuggers know a signal frame by exactly these bytes: mov $SYS_rt_sigreturn, %rax; syscall.
constexpr ByteView kSignalReturn = "\x48\xc7\xc0\x0f\0\0\0\x0f\x05"sv;

bool spells_estimate(ByteView code) {
  for (const contract::abi::Escape& escape : contract::abi::kEscapes) {
    const auto first = static_cast<char>(escape.original);
    for (size_t at = code.find(first); at != ByteView::npos; at = code.find(first, at + 1)) {
      if (contract::abi::decode_estimate({code.substr(at)}, {}, escape.original)) return true;
    }
  }
  return false;
}

// The distances of jumps often spell one. Stepping through the lengths shows that far sooner than Capstone.
bool may_hold_estimate(contract::abi::CodeBytes code) {
  if (!spells_estimate(code.bytes)) return false;
  for (size_t length = 0; !code.bytes.empty(); code = code.from(length)) {
    length = contract::abi::instruction_length(code);
    if (length == 0 || length > code.bytes.size() ||
        contract::abi::decode_estimate(code, &contract::abi::Escape::original))
      return true;
  }
  return false;
}

// Decoding is slow, and few functions hold even the bytes of a site. Those that other code is full of are
// left to find_suspects.
bool may_hold_site(ByteView code) {
  for (size_t at = code.find('\x0f'); at != ByteView::npos; at = code.find('\x0f', at + 1)) {
    const contract::abi::CodeBytes rest{code.substr(at)};
    const contract::abi::Trapped::Kind kind = contract::abi::decode_trapped(rest).kind;
    if (rest[1] == 0x05 ||
        (kind != contract::abi::Trapped::Kind::kNone && kind <= contract::abi::Trapped::Kind::kFxsave))
      return true;
  }
  return code.find(contract::abi::kPause) != ByteView::npos || may_hold_estimate({code});
}

// The length of each, by its position. Tables are full of the common spellings, so in a section of data only
// the rare ones count.
std::map<int64_t, uint32_t> find_suspects(const ElfFile& elf, ByteView code, uint64_t offset) {
  const std::vector<Elf64_Shdr> data = elf.data_sections();
  std::map<int64_t, uint32_t> suspects;
  for (contract::abi::Suspect found = contract::abi::find_suspect({code}, 0); found;
       found = contract::abi::find_suspect({code}, found.at + 1)) {
    const auto holds_it = [&](const Elf64_Shdr& in) { return offset + found.at - in.sh_offset < in.sh_size; };
    if (found.has_rare_bytes || std::ranges::none_of(data, holds_it))
      suspects[static_cast<int64_t>(found.at)] = found.length;
  }
  return suspects;
}

// Maps each place whose bytes spell cpuid, rdtsc or rdtscp to the abi::Faulting that would catch it.
std::map<int64_t, uint32_t> possible_leaks(ByteView code) {
  std::map<int64_t, uint32_t> leaks;
  for (size_t at = code.find('\x0f'); at != ByteView::npos; at = code.find('\x0f', at + 1)) {
    const ByteView opcode = code.substr(at + 1, 2);
    if (opcode.starts_with('\xa2')) leaks[static_cast<int64_t>(at)] = contract::abi::kFaultOnCpuid;
    if (opcode.starts_with('\x31') || opcode == "\x01\xf9")
      leaks[static_cast<int64_t>(at)] = contract::abi::kFaultOnRdtsc;
  }
  return leaks;
}

// Each function's end, by its start.
using Functions = std::map<int64_t, int64_t>;

Functions described_functions(const ElfFile& elf, uint64_t offset, uint64_t bytes) {
  Functions functions;
  uint64_t covered = 0;
  for (const ElfFile::Function& function : elf.functions()) {
    const uint64_t begin = *elf.offset_of(function.address, function.bytes) - offset;
    if (begin < covered || begin >= bytes || function.bytes > bytes - begin) continue;
    functions[begin] = covered = begin + function.bytes;
  }
  return functions;
}

// Neighbours are joined unless a known function lies between, or at any rate if there are too many. A page
// that is guarded for nothing costs one trap.
std::vector<contract::Region> pages_to_guard(const std::map<int64_t, uint32_t>& suspects,
                                             const Functions& functions) {
  std::vector<contract::Region> regions;
  for (const auto& [at, length] : suspects) {
    const uint64_t page = contract::page_floor(at);
    const bool joins =
        !regions.empty() && (page <= regions.back().end() ||
                             regions.size() == contract::protocol::PatchReply::kGuardedRegionsMax ||
                             functions.lower_bound(static_cast<int64_t>(regions.back().end())) ==
                                 functions.lower_bound(static_cast<int64_t>(page)));
    if (!joins) regions.push_back({page, 0});
    regions.back().bytes = page + contract::kPageBytes - regions.back().offset;
  }
  return regions;
}

// Hand-written functions often have neither a symbol nor unwind information, but a known function calls them.
Functions called_functions(ByteView code, const Functions& known) {
  constexpr int64_t kBytesMax = 4096;
  const auto size = static_cast<int64_t>(code.size());
  Functions found;
  for (const auto& [begin, end] : known) {
    for (size_t at = begin; (at = code.substr(0, end).find('\xe8', at)) != ByteView::npos; ++at) {
      if (static_cast<int64_t>(at) + kJumpBytes > end) break;
      const int64_t target = far_target(code, at);
      const auto next = known.upper_bound(target);
      if (target >= size || next == known.begin() || std::prev(next)->second > target ||
          found.contains(target))
        continue;
      const int64_t limit = std::min(next == known.end() ? size : next->first, target + kBytesMax);
      if (!may_hold_site(code.substr(target, limit - target))) continue;
      if (!decode_function(code, begin, end).instructions.contains(static_cast<int64_t>(at))) continue;
      // Its end is unknown, so it is where its own direct control flow ends.
      const FunctionCode called = decode_function(code, target, limit);
      if (called.has_indirect_jump || called.instructions.empty()) continue;
      found[target] = called.instructions.rbegin()->second.end();
    }
  }
  return found;
}

bool can_move(const Instruction& instruction) {
  constexpr int64_t kReach = INT32_MAX - contract::abi::kStubDistanceMax - (64 << 20);
  constexpr Kind kMovable[] = {Kind::kPlain, Kind::kBranch, Kind::kPause, Kind::kEstimate};
  return std::ranges::count(kMovable, instruction.kind) != 0 && std::abs(instruction.target) < kReach &&
         instruction.at < kReach;
}

// Writes stubs. Positions count from the start of the code, as those of Instructions do.
class Assembler {
 public:
  Assembler(ByteView code, int64_t origin) : code_(code), origin_(origin) {}

  int64_t here() const { return origin_ + static_cast<int64_t>(stubs_.size()); }
  Bytes take() { return std::move(stubs_); }
  void align() { stubs_.resize((stubs_.size() + 15) / 16 * 16, kBreakpoint); }
  void jump(int64_t target) { relative("\xe9", target); }

  void repeat(const Instruction& instruction) {
    const ByteView original = code_.substr(instruction.at, instruction.length);
    switch (instruction.kind) {
      case Kind::kSyscall:
        relative("\x48\x8d\x0d", instruction.end());         // lea target(%rip), %rcx
        absolute("\x49\xbb", contract::abi::kSyscallEntry);  // movabs $entry, %r11
        stubs_ += "\x41\xff\xe3";                            // jmp *%r11
        break;
      case Kind::kRdtsc:
      case Kind::kRdtscp:
        if (instruction.kind == Kind::kRdtscp) stubs_ += "\xb9\0\0\0\0"sv;  // mov $0, %ecx: the only CPU
        emulate(instruction, contract::abi::kRdtscEntry, kRax);
        break;
      case Kind::kCpuid:
        emulate(instruction, contract::abi::kCpuidEntry, kRbx);
        break;
      case Kind::kPause:
      case Kind::kEstimate:
        emulate_copy(instruction, original);
        break;
      case Kind::kBranch: {
        const char condition = static_cast<char>(original[original[0] == 0x0f] & 15);
        relative(Bytes{0x0f, static_cast<char>(0x80 | condition)}, instruction.target);
        break;
      }
      default:
        stubs_ += original;
        if (instruction.displacement_at == 0) break;
        stubs_.replace(stubs_.size() - instruction.length + instruction.displacement_at, 4,
                       bytes_of(static_cast<int32_t>(instruction.target - here())));
    }
  }

 private:
  static constexpr int kRax = 0, kRbx = 3;

  // For an instruction that overwrites rdx and the register `free`.
  void emulate(const Instruction& instruction, uint64_t entry, int free) {
    relative("\x48\x8d\x15", here() + 23);                           // lea after_the_word(%rip), %rdx
    absolute(Bytes{'\x48', static_cast<char>(0xb8 | free)}, entry);  // movabs $entry, %free
    // jmp *%free, and a word that leads back to the site
    relative(Bytes{'\xff', static_cast<char>(0xe0 | free)}, instruction.end());
  }

  // For one that leaves no register free: see abi::kEmulationEntry.
  void emulate_copy(const Instruction& instruction, ByteView original) {
    absolute("\x48\xa3", contract::abi::kStubWords);                      // movabs %rax, word
    relative("\x48\x8d\x05", here() + 33 + contract::abi::kCopiedBytes);  // lea after_the_word(%rip), %rax
    absolute("\x48\xa3", contract::abi::kStubWords + 8);
    absolute("\x48\xb8", contract::abi::kEmulationEntry);  // movabs $entry, %rax
    stubs_.append("\xff\xe0").append(original);            // jmp *%rax
    relative(Bytes(contract::abi::kCopiedBytes - original.size(), kBreakpoint), instruction.end());
  }

  void relative(ByteView opcode, int64_t target) {
    stubs_ += opcode;
    stubs_ += bytes_of(static_cast<int32_t>(target - (here() + 4)));
  }
  void absolute(ByteView opcode, uint64_t value) { stubs_.append(opcode).append(bytes_of(value)); }

  ByteView code_;
  int64_t origin_;
  Bytes stubs_;
};

// The instructions around a site that may run in a stub: adjacent, and in order.
std::vector<Instruction> movable_around(const FunctionCode& function, const Instruction& site, ByteView code,
                                        int64_t not_before) {
  std::vector<Instruction> run = {site};
  auto before = function.instructions.find(site.at);
  while (before != function.instructions.begin() && run.size() <= kMovedBeforeMax) {
    const Instruction& previous = (--before)->second;
    if (previous.end() != run.front().at || previous.at < not_before || !can_move(previous)) break;
    run.insert(run.begin(), previous);
  }
  // A system call returns to just after its true instruction, which a restarted call runs again.
  while (site.kind != Kind::kSyscall && run.back().end() < site.at + kJumpBytes) {
    const auto next = function.instructions.find(run.back().end());
    if (next == function.instructions.end()) break;
    const bool returns = code[next->first] == kReturn;
    if (returns || can_move(next->second)) run.push_back(next->second);
    if (!can_move(next->second)) break;
  }
  return run;
}

// A pause just before a call or an rdtsc is no part of a pure spin, and its jump would take the other's
// place.
bool leads_to_call(const FunctionCode& function, const Instruction& pause) {
  auto next = function.instructions.find(pause.end());
  while (next != function.instructions.end() && next->second.kind == Kind::kPlain)
    next = function.instructions.find(next->second.end());
  return next != function.instructions.end() && next->second.kind >= Kind::kSyscall &&
         next->second.kind <= Kind::kRdtscp;
}

}  // namespace

Patcher::Patcher(ByteView file, uint64_t offset, uint64_t bytes) {
  const ByteView code = file.substr(std::min<uint64_t>(offset, file.size()), bytes);
  const ElfFile elf(file);
  Functions functions = described_functions(elf, offset, code.size());
  functions.merge(called_functions(code, functions));
  std::vector<bool> far_targets;
  std::map<int64_t, uint32_t> leaks = possible_leaks(code);
  std::map<int64_t, uint32_t> suspects = find_suspects(elf, code, offset);
  for (const auto& [begin, end] : functions) {
    const bool has_suspect = suspects.lower_bound(begin) != suspects.lower_bound(end);
    if (!has_suspect && !may_hold_site(code.substr(begin, end - begin))) continue;
    if (far_targets.empty()) far_targets = jump_targets(elf, code, offset);
    const FunctionCode function = decode_function(code, begin, end);
    plan_function(function, code, far_targets);
    const auto explain = [&](const Instruction& instruction) {
      for (auto* places : {&leaks, &suspects})
        places->erase(places->lower_bound(instruction.at), places->lower_bound(instruction.end()));
    };
    for (const auto& [at, instruction] : function.instructions) explain(instruction);
    for (const Instruction& instruction : function.doubtful) {
      if (instruction.kind < Kind::kRdtsc) explain(instruction);
    }
  }
  for (const auto& [at, faulting] : leaks) faulting_ |= faulting;
  guarded_ = pages_to_guard(suspects, functions);
}

void Patcher::plan_function(const FunctionCode& function, ByteView code,
                            const std::vector<bool>& far_targets) {
  const auto is_entered = [&](int64_t begin, int64_t end) {
    for (int64_t at = begin; at < end; ++at) {
      if (far_targets[at] || function.entries.contains(at)) return true;
    }
    return false;
  };
  for (const auto& [at, site] : function.instructions) {
    if (site.kind < Kind::kSyscall || (site.kind == Kind::kPause && leads_to_call(function, site))) continue;
    if (site.kind != Kind::kSyscall)
      halts_.push_back(at + contract::abi::decode_prefixes({code.substr(at)}).bytes);
    if (site.kind == Kind::kUnstable || at < planned_until_) continue;
    if (code.substr(0, site.end()).ends_with(kSignalReturn)) continue;
    ++sites_;

    // The nearest place for the jump, such that nothing enters between the instructions that it overwrites.
    const std::vector<Instruction> run = movable_around(function, site, code, planned_until_);
    const auto site_in_run = std::ranges::find(run, at, &Instruction::at);
    for (auto first = site_in_run + 1; first-- != run.begin();) {
      const auto last = std::find_if(first, run.end(),
                                     [&](const Instruction& i) { return i.end() >= first->at + kJumpBytes; });
      if (last == run.end() || last->kind == Kind::kSyscall || is_entered(first->at + 1, last->end()))
        continue;
      if (function.has_indirect_jump && last != first) continue;  // a computed jump might enter anywhere
      detours_.push_back({{first, std::max(last, site_in_run) + 1}, last->end()});
      planned_until_ = detours_.back().moved.back().end();
      break;
    }
  }
}

Patcher::Patched Patcher::apply(ByteView code, int64_t stub_distance) const {
  Bytes patched(code);
  for (int64_t at : halts_) patched[at] = static_cast<char>(contract::abi::patched_escape(code[at]));
  if (stub_distance == 0) return {patched, {}};

  Assembler stubs(code, stub_distance);
  for (const Detour& detour : detours_) {
    const int64_t at = detour.moved.front().at;
    Assembler jump(code, at);
    jump.jump(stubs.here());
    Bytes replacement = jump.take();
    replacement.resize(detour.overwritten_end - at, kBreakpoint);
    patched.replace(at, replacement.size(), replacement);

    for (const Instruction& instruction : detour.moved) stubs.repeat(instruction);
    if (detour.moved.back().kind != Kind::kSyscall) stubs.jump(detour.moved.back().end());
    stubs.align();
  }
  return {patched, stubs.take()};
}

}  // namespace slowlight::supervisor
